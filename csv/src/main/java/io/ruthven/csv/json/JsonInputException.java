package io.ruthven.csv.json;

/** Malformed JSON input. The message names the field's path and value. */
public final class JsonInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isTooLarge;

    JsonInputException(String message) {
        this(message, false);
    }

    JsonInputException(String message, boolean isTooLarge) {
        super(message);
        this.isTooLarge = isTooLarge;
    }

    /** Returns whether the input exceeds a limit of size or nesting. */
    public boolean isTooLarge() {
        return isTooLarge;
    }
}
