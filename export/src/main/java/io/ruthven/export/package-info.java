/** Exact valuation of a cut at its marks, and its CSV and Parquet exports. Exports encode on the common pool. */
@NullMarked
package io.ruthven.export;

import org.jspecify.annotations.NullMarked;
