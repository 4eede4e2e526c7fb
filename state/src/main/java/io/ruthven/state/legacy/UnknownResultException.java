package io.ruthven.state.legacy;

/** This replica cannot derive what a logged command has answered. Its state machine is unusable afterwards. */
public final class UnknownResultException extends UnsupportedOperationException {
    private static final long serialVersionUID = 1;

    UnknownResultException(String message) {
        super(message);
    }
}
