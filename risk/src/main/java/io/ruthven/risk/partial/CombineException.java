package io.ruthven.risk.partial;

/** Partial reports do not add up to one report. */
public final class CombineException extends RuntimeException {
    CombineException(String message) {
        super(message, null, false, false);
    }
}
