package io.ruthven.tables.store;

import java.io.IOException;

/** A conditional write found other contents than it expected, and changed nothing. */
public final class ObjectConflictException extends IOException {
    private static final long serialVersionUID = 1;

    ObjectConflictException(String location) {
        super(location + " has other contents, from another or an interrupted run, and was not replaced");
    }
}
