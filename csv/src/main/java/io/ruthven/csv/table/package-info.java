/** Reads the columnar tables of {@code POST /v1/tables}, so that their rows get the rules of a CSV row. No thread of its own. */
@NullMarked
package io.ruthven.csv.table;

import org.jspecify.annotations.NullMarked;
