package io.ruthven.server.sequencer.apply;

import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.state.catalog.HeaderHashes;
import java.util.Locale;

/** This replica's state differs from the state that two other replicas agree on. It is fatal. */
public final class DivergenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DivergenceException(ChecksumReport own, String confirmedChecksum) {
        this(
                own.replicaId(),
                own.subject().name().toLowerCase(Locale.ROOT) + " at position " + own.position() + " has checksum "
                        + own.checksum() + ", but the confirmed checksum is " + confirmedChecksum);
    }

    DivergenceException(HeaderReport own, HeaderHashes confirmed) {
        this(
                own.replicaId(),
                "cut at position " + own.position() + " has the header and reference hashes " + own.headerHash()
                        + " and " + own.referenceHash() + ", but the confirmed ones are " + confirmed.headerHash()
                        + " and " + confirmed.referenceHash());
    }

    private DivergenceException(int replicaId, String difference) {
        super("replica " + replicaId + " has diverged: its " + difference
                + ". Keep its data directory for analysis and restart it with an empty one");
    }
}
