package io.ruthven.fix;

import io.ruthven.protocol.command.Group;
import org.jspecify.annotations.Nullable;

/** A report cannot be mapped to a command. The message names the tag and value. */
final class UnbookableReportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Cancels with the identities of the report, if it is an amendment whose IDs are valid. */
    transient @Nullable Group placeholders;

    UnbookableReportException(String message) {
        super(message, null, false, false);
    }
}
