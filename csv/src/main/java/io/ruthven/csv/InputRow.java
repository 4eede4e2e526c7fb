package io.ruthven.csv;

/** One JSON object, or one row of a table. */
public interface InputRow {
    /** Returns the value of {@code column}, which is not present if the input has none of its names. */
    InputField getField(CsvColumn column);

    /** Creates an error that names the location of this row. */
    RuntimeException createError(String problem);
}
