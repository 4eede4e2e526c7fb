package io.ruthven.fix;

/** A report cannot be mapped to a command. The message names the tag and value. */
final class UnbookableReportException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnbookableReportException(String message) {
        super(message, null, false, false);
    }
}
