/**
 * Profit, exposure, value at risk and expected shortfall of a cut; {@link io.ruthven.risk.report.RiskCalculator} is the
 * entry point. Work runs on parallel streams, but every floating-point sum has a fixed order, so a report is identical
 * for any thread count.
 */
@NullMarked
package io.ruthven.risk.report;

import org.jspecify.annotations.NullMarked;
