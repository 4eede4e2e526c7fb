package io.ruthven.csv;

/** Unreadable, invalid or ambiguous CSV input. The message names the file and, where known, line, field and value. */
public final class CsvException extends RuntimeException {
    public CsvException(String message) {
        super(message, null, true, false);
    }

    CsvException(String message, Throwable cause) {
        super(message, cause);
    }
}
