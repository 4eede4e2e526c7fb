/**
 * What the fields of a booking mean, for CSV files and HTTP requests alike: header names, sides, currencies, and the names
 * of accounts and instruments. A parser belongs to one thread; any thread may query a {@code ReferenceIndex}.
 */
@NullMarked
package io.ruthven.csv.booking;

import org.jspecify.annotations.NullMarked;
