package io.ruthven.csv.table;

/** A malformed table. The message names the row, the column and the value, as far as they apply. */
public final class TableInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TableInputException(String message) {
        super(message);
    }
}
