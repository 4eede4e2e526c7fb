package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import java.util.List;
import java.util.Map;

/**
 * The risk of a range of slices.
 *
 * @param report has the accounts of these slices, and no desks, groups, firm or overrides
 */
public record SliceReport(RiskReport report, SliceTotals totals, Map<String, List<Account>> accountsByDesk) {}
