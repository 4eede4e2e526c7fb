package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.risk.scenario.InstrumentScenarios;
import io.ruthven.risk.scenario.MarketData;
import java.util.List;
import java.util.Map;

/**
 * The risk of one cut, with what identifies its inputs.
 *
 * @param overrides the instruments whose scenarios are not their own relative price changes
 * @param desks in order of name; an account without a desk counts only for the firm
 * @param accounts every account, in order of ID
 */
public record RiskReport(
        CutHeader cutHeader,
        String cutChecksum,
        List<SourceStatistics> sources,
        MarketData marketData,
        RiskSettings settings,
        String currency,
        Map<Instrument, InstrumentScenarios> overrides,
        RiskFigures firm,
        List<DeskRisk> desks,
        List<AccountRisk> accounts) {
    public record DeskRisk(String desk, List<Account> accounts, RiskFigures figures) {}

    public record AccountRisk(Account account, RiskFigures figures) {}

    public List<Account> listAccounts() {
        return accounts.stream().map(AccountRisk::account).toList();
    }
}
