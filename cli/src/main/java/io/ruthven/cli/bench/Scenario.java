package io.ruthven.cli.bench;

import java.time.Duration;
import java.util.Locale;

/** The values of {@code --scenario} and their defaults. docs/benchmarks.md describes each. */
public enum Scenario {
    MAIN,
    MAX_RATE,
    OVERLOAD,
    ONE_AT_A_TIME,
    AFTER_IDLE,
    READS,
    SUBSCRIBER,
    RISK_WATCH,
    MONITOR,
    FULL_DAY,
    TRADING_DAYS,
    DAY_REPLAY,
    HOT_GATEWAY,
    HOT_ACCOUNT,
    HOT_ROW,
    COLLIDING_IDS,
    NEW_ROWS,
    MANY_CUTS,
    LARGE_SPLIT,
    STALLED_READER,
    RESTART,
    REBUILD,
    ROLLING_RESTART;

    Duration getDefaultDuration() {
        return switch (this) {
            case MAIN, FULL_DAY -> Duration.ofSeconds(60);
            case MAX_RATE, ONE_AT_A_TIME, LARGE_SPLIT -> Duration.ofSeconds(10);
            default -> Duration.ofSeconds(30);
        };
    }

    long getDefaultFillCount() {
        return switch (this) {
            case FULL_DAY -> 1_000_000_000;
            case TRADING_DAYS, DAY_REPLAY, RESTART, REBUILD -> 100_000_000;
            default -> 0;
        };
    }

    /** Returns whether the scenario sends {@code --fills} itself, instead of having them sent before it starts. */
    boolean isRetentionScenario() {
        return this == FULL_DAY || this == TRADING_DAYS;
    }

    /** The others read positions, history or retained cuts. */
    boolean supportsShards() {
        return switch (this) {
            case READS, SUBSCRIBER, RISK_WATCH, FULL_DAY, TRADING_DAYS, STALLED_READER -> false;
            default -> true;
        };
    }

    boolean needsLocalReplicas() {
        return isRetentionScenario() || this == RESTART || this == REBUILD || this == ROLLING_RESTART;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
