package io.ruthven.server.session;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Connection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the unsent responses of all connections of one loop. Above the limit it closes the connections that have
 * stopped reading, and refuses data to those with a backlog. At twice the limit it refuses data to all.
 */
final class OutputBudget {
    static final Response.Failure REFUSAL =
            new Response.Failure(ErrorCode.OVERLOADED, "the memory for responses that clients have not read is full");

    private static final Logger LOG = LoggerFactory.getLogger(OutputBudget.class);
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long SWEEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The output of one connection, as last observed. */
    static final class Output {
        private final Connection connection;
        private final Runnable closer;
        private int unsentBytes;
        private long progressNs;

        Output(Connection connection, Runnable closer) {
            this.connection = connection;
            this.closer = closer;
        }
    }

    private final long maxUnsentBytes;
    private final Clock clock;
    private final Set<Output> outputs = new LinkedHashSet<>();
    private long unsentBytes;
    private long sweepNs;

    OutputBudget(long maxUnsentBytes, Clock clock) {
        this.maxUnsentBytes = maxUnsentBytes;
        this.clock = clock;
        sweepNs = clock.getMonotonicNs();
    }

    /** Called after a connection has been sent a frame, has drained or has closed. */
    void recordOutput(Output output) {
        boolean isClosed = output.connection.isClosed();
        int currentBytes = isClosed ? 0 : output.connection.getUnsentBytes();
        if (output.unsentBytes == 0 || currentBytes < output.unsentBytes) {
            output.progressNs = clock.getMonotonicNs();
        }
        unsentBytes += currentBytes - output.unsentBytes;
        output.unsentBytes = currentBytes;
        if (isClosed) {
            outputs.remove(output);
        } else {
            outputs.add(output);
        }
    }

    /** Returns whether {@code output} may be sent an answer or a part of a file. */
    boolean allowsOutput(Output output) {
        if (unsentBytes >= maxUnsentBytes && clock.getMonotonicNs() - sweepNs >= SWEEP_INTERVAL_NS) {
            closeStalledConnections();
        }
        return unsentBytes < (output.unsentBytes == 0 ? 2 * maxUnsentBytes : maxUnsentBytes);
    }

    private void closeStalledConnections() {
        sweepNs = clock.getMonotonicNs();
        for (Output output : List.copyOf(outputs)) {
            recordOutput(output);
            if (sweepNs - output.progressNs >= STALL_TIMEOUT_NS) {
                LOG.warn(
                        "Closing the connection of {}, which does not read its {} unsent bytes",
                        output.connection.describePeer(),
                        output.unsentBytes);
                output.closer.run();
                recordOutput(output);
            }
        }
    }
}
