package io.ruthven.cli.risk;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.SplitSidecar;
import io.ruthven.loadgen.scenario.Baseline;
import io.ruthven.monitor.BaselineSource;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.report.EndOfDayProfits;
import java.util.List;

/** Gives the monitor the baseline that {@code risk watch} has. */
public final class MonitorBaseline implements BaselineSource {
    private final RuthvenClient client;
    private final ClusterBaseline baselines;

    public MonitorBaseline(RuthvenClient client) {
        this.client = client;
        baselines = new ClusterBaseline(client, client.getCutClient(), /* coversAllSlices= */ true);
    }

    @Override
    public Baseline fetchBaseline(Cut cut, String currency) {
        EndOfDayBaseline baseline =
                baselines.fetchBaseline(cut, currency, SplitSidecar.fetchSplits(client, Awaiter.BLOCKING, cut));
        EndOfDayProfits profits = baseline.profits();
        return new Baseline(
                profits == null ? null : account -> profits.sumProfits(List.of(account)), baseline.unavailableReason());
    }
}
