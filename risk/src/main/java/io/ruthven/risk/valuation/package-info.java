/** Exact valuation of rows at marks and exchange rates, for reports on a cut and for the monitor. */
@NullMarked
package io.ruthven.risk.valuation;

import org.jspecify.annotations.NullMarked;
