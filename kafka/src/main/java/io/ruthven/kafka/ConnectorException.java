package io.ruthven.kafka;

/** A failure whose message is meant for the operator and holds no secret. */
public final class ConnectorException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isRetryable;

    /** Creates a failure that a new session would meet again. */
    public ConnectorException(String message) {
        this(message, false);
    }

    public ConnectorException(String message, boolean isRetryable) {
        super(message);
        this.isRetryable = isRetryable;
    }

    public boolean isRetryable() {
        return isRetryable;
    }
}
