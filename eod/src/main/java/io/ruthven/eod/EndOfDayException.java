package io.ruthven.eod;

/** End of day stopped for a reason that the operator can act on. Nothing is lost, and it can run again. */
public final class EndOfDayException extends RuntimeException {
    private static final long serialVersionUID = 1;

    EndOfDayException(String message) {
        super(message);
    }
}
