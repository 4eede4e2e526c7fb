/**
 * Reads CSV files as spreadsheets and people save them, and refuses ambiguous ones. {@link io.ruthven.csv.CsvInput} is
 * the entry point. An instance belongs to one thread.
 */
@NullMarked
package io.ruthven.csv;

import org.jspecify.annotations.NullMarked;
