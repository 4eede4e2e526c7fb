package io.ruthven.server.sequencer.apply;

import io.ruthven.protocol.command.ChecksumReport;
import java.util.Locale;

/** This replica's state differs from the state that two other replicas agree on. It is fatal. */
public final class DivergenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DivergenceException(ChecksumReport own, String confirmedChecksum) {
        super("replica " + own.replicaId() + " has diverged: its "
                + own.subject().name().toLowerCase(Locale.ROOT) + " at position " + own.position()
                + " has checksum " + own.checksum() + ", but the confirmed checksum is " + confirmedChecksum
                + ". Keep its data directory for analysis and restart it with an empty one");
    }
}
