package io.ruthven.protocol.cut;

/** A condition or a grouping is malformed, or names something that its cut lacks. */
public final class InvalidSelectionException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public InvalidSelectionException(String message) {
        super(message);
    }
}
