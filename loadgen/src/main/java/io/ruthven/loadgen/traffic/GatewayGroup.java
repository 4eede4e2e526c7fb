package io.ruthven.loadgen.traffic;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Timeline;
import java.util.List;

/** Gateways that share a rate and are measured together. Read {@code timeline} only when they are drained. */
public record GatewayGroup(List<Gateway> gateways, List<Double> rateShares, Timeline timeline) {
    /** Starts Poisson arrivals at a total of {@code fillsPerSecond}. */
    public void startOpenLoop(long fillsPerSecond) {
        for (int index = 0; index < gateways.size(); index++) {
            gateways.get(index).startOpenLoop(fillsPerSecond * rateShares.get(index));
        }
    }

    /** Multiplies the rate of the running schedule by {@code factor} during {@code interval}, which has not begun. */
    public void scheduleBurst(Interval interval, double factor) {
        gateways.forEach(gateway -> gateway.scheduleBurst(interval, factor));
    }

    /** Starts to send at least {@code fillCount} fills in total, as fast as they are acknowledged. */
    public void startClosedLoop(long fillCount, int maxInFlightPerGateway) {
        long fillsPerGateway = (fillCount + gateways.size() - 1) / gateways.size();
        gateways.forEach(gateway -> gateway.startClosedLoop(fillsPerGateway, maxInFlightPerGateway));
    }

    /** Ends the schedule now. Overdue fills are still sent, so their latency is measured. */
    public void endSchedule() {
        long nowNs = System.nanoTime();
        gateways.forEach(gateway -> gateway.endScheduleAt(nowNs));
    }

    /** Ends the schedule and drops overdue fills. Latencies recorded under a backlog are then lower bounds. */
    public void discardBacklog() {
        gateways.forEach(gateway -> gateway.endScheduleAt(Long.MIN_VALUE));
    }

    public boolean isDrained() {
        return gateways.stream().allMatch(Gateway::isDrained);
    }

    public long getAcknowledgedCount() {
        return gateways.stream()
                .mapToLong(gateway -> gateway.getRing().getAcknowledgedCount())
                .sum();
    }
}
