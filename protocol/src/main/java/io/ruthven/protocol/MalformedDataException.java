package io.ruthven.protocol;

/** Bytes do not follow their format. This is the only exception that a decoder throws for any input. */
public class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedDataException(String message) {
        super(message);
    }
}
