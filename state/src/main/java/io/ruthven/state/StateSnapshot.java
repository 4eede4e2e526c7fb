package io.ruthven.state;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.GatherBuffer;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.slice.CheckpointSplitter;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.CheckpointCatalog;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.RowScales;
import io.ruthven.state.catalog.StoredCatalog;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistorySegment;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The immutable state at a checkpoint, readable on any thread. Its bytes depend on the log alone: a 4-byte length, that
 * many bytes of format version, catalogs and source statistics, and then the rows.
 */
public final class StateSnapshot implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;

    private final Catalogs catalogs;
    private final List<SourceStatistics> statistics;
    private final CompletableFuture<PositionSnapshot> positions;

    StateSnapshot(ReplicatedState state) {
        catalogs = state.getCatalogs().copy();
        statistics = state.getLedger().getSourceStatistics();
        positions = state.getPositions().takeSnapshot();
    }

    public long getPosition() {
        return catalogs.getLog().getPosition();
    }

    /** Returns the retained checkpoints that the file list lacks, in ascending order. The last is this one. */
    public List<Long> getRetainedCheckpoints() {
        return getCheckpoints().getRecentCheckpoints();
    }

    /** Returns the retained history segments that the file list lacks, in ascending order. */
    public List<HistorySegment> getRetainedSegments() {
        return getCheckpoints().getRecentSegments();
    }

    /** Returns the files that must be kept while this checkpoint is in use. The host writes a file list at this position. */
    public CheckpointCatalog getCheckpoints() {
        return catalogs.getCheckpoints();
    }

    /** Returns the retained segments that apply may read, in ascending order. */
    public List<HistorySegment> getHotSegments() {
        return catalogs.getHotSegments();
    }

    /** Returns the catalog that this checkpoint depends on. If both have the same position, the host must write it. */
    public StoredCatalog getStoredCatalog() {
        return catalogs.getStored();
    }

    /** Returns a future that completes, on any thread, once the shards have reached the snapshot's position. */
    public CompletableFuture<Void> whenReady() {
        return positions.thenRun(() -> {});
    }

    /** Writes the checkpoint. The future of {@link #whenReady} must be complete. */
    public void writeTo(OutputStream output) throws IOException {
        if (!positions.isDone()) {
            throw new IllegalStateException("the shards have not reached position " + getPosition());
        }
        GatherBuffer header = new GatherBuffer();
        catalogs.encode(header.getWriter().writeVarLong(FORMAT_VERSION));
        header.getWriter().writeList(statistics, SourceStatistics::encode);
        output.write(
                new ByteWriter().writeInt(Math.toIntExact(header.getLength())).toByteArray());
        header.writeTo(output);
        positions
                .join()
                .writeTo(
                        output,
                        catalogs.getLog().getVersion(),
                        catalogs.getClosedDates().firstOpenEpochDay());
    }

    /** Unpins the position pages. */
    @Override
    public void close() {
        positions.minimalCompletionStage().thenAccept(PositionSnapshot::close);
    }

    /** Advances {@code input} from the start of a snapshot to its rows. */
    public static void skipToRows(InputStream input) throws IOException {
        input.skipNBytes(new ByteReader(input.readNBytes(Integer.BYTES)).readInt());
    }

    /** Reads the accounts and instruments from the start of a snapshot of voters with rows. */
    public static CheckpointSplitter readSplitter(InputStream input, int sliceCount) throws IOException {
        ReferenceCatalog reference = Catalogs.decode(readHeader(input)).getReference();
        return new CheckpointSplitter(
                sliceCount,
                reference.getAccounts(),
                accountId -> reference.getAttributes().getAttributes(AttributeOwner.ACCOUNT, accountId),
                instrumentId -> {
                    RowScales scales = reference.getRowScales(instrumentId);
                    return ChangeSink.packScales(scales.quantityScale(), scales.cashScale());
                });
    }

    private static ByteReader readHeader(InputStream input) throws IOException {
        int length = new ByteReader(input.readNBytes(Integer.BYTES)).readInt();
        ByteReader header = new ByteReader(input.readNBytes(Math.max(length, 0)));
        long version = header.readVarLong();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "checkpoint format version " + version + " is not supported; expected " + FORMAT_VERSION);
        }
        return header;
    }

    static ReplicatedState readState(
            InputStream input, FillHistory history, PositionStore positions, Runnable onHistoryConfigured)
            throws IOException {
        ByteReader header = readHeader(input);
        Catalogs catalogs = Catalogs.decode(header);
        List<SourceStatistics> statistics = header.readList(SourceStatistics::decode);
        header.requireEnd();
        Genesis genesis = catalogs.getLog().getGenesis();
        if (genesis != null) {
            ReplicatedState.checkVersion(genesis);
            history.setHashSeed(genesis.hashSeed());
            history.closeDatesBefore(catalogs.getClosedDates().firstOpenEpochDay());
        }
        onHistoryConfigured.run();
        positions.readFrom(input);
        return new ReplicatedState(catalogs, history, positions, statistics);
    }
}
