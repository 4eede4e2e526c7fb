package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.ResetLogTime;
import io.ruthven.protocol.command.SetRetention;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Follows log time, and tells which log positions have outlived a retention period. */
final class RetentionModel {
    /** Position 1 has index 0. */
    private final List<Long> timesMicros = new ArrayList<>();

    private long leaderTimeMicros;
    private long nowMicros;
    private long periodMicros;
    private int expiredPosition;

    void beginEntry(long entryTimeMicros) {
        leaderTimeMicros = entryTimeMicros;
        nowMicros = Math.max(nowMicros, entryTimeMicros);
    }

    /** Receives every logged command. */
    void applyCommand(Command command) {
        if (command instanceof SetRetention retention) {
            periodMicros = TimeUnit.SECONDS.toMicros(retention.periodSeconds());
        } else if (command instanceof ResetLogTime) {
            nowMicros = leaderTimeMicros;
            timesMicros.replaceAll(time -> Math.min(time, nowMicros));
        }
        timesMicros.add(nowMicros);
        while (periodMicros > 0 && nowMicros - timesMicros.get(expiredPosition) >= periodMicros) {
            expiredPosition++;
        }
    }

    long getExpiredPosition() {
        return expiredPosition;
    }
}
