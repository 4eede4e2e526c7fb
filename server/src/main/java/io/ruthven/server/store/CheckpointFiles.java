package io.ruthven.server.store;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.rows.position.PackedRows;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.position.RowOverlay;
import io.ruthven.state.StateMachine;
import io.ruthven.state.StateSnapshot;
import io.ruthven.state.history.FillHistory;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.PayloadInputStream;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.LongConsumer;

/** Reads and writes checkpoints: sealed files of a 4-byte length, a header and a state snapshot. Every method blocks. */
record CheckpointFiles(DataDirectory directory, int requiredReportCount) {
    static String formatName(long position) {
        return SealedFileNames.formatName(SealedFileNames.CHECKPOINTS, position);
    }

    SealedFileInfo writeCheckpoint(CheckpointHeader header, StateSnapshot snapshot, IoPacer pacer) {
        ByteWriter prefix = new ByteWriter().writeInt(0);
        header.encode(prefix);
        Bytes.putInt(prefix.getArray(), 0, prefix.getLength() - Integer.BYTES);
        try (SealedFileWriter writer = new SealedFileWriter(directory, DataDirectory.SCRATCH + "/checkpoint", pacer)) {
            writer.write(prefix.getArray(), 0, prefix.getLength());
            snapshot.writeTo(writer);
            return writer.seal(header.getFileName(), header.getVersion());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    CheckpointHeader readHeader(long position) {
        try (SealedFile file = SealedFile.open(directory, formatName(position))) {
            return readHeader(file.openStream(IoPacer.UNPACED));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Does {@link StateMachine#restore} for the checkpoint at {@code position}. Position 0 is the empty state. */
    StateMachine readState(long position, FillHistory history, PositionStore positions, Runnable onHistoryConfigured) {
        if (position == 0) {
            onHistoryConfigured.run();
            return new StateMachine(history, positions, requiredReportCount);
        }
        try (SealedFile file = SealedFile.open(directory, formatName(position))) {
            PayloadInputStream input = file.openStream(IoPacer.UNPACED);
            readHeader(input);
            StateMachine state =
                    StateMachine.restore(input, history, positions, requiredReportCount, onHistoryConfigured);
            input.skipToEnd();
            return state;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Does {@link RowOverlay#mergeRows} for the checkpoint at {@code position}. */
    PackedRows mergeRows(long position, RowOverlay overlay, PositionSnapshot changes, LongConsumer growthCheck) {
        try (SealedFile file = position == 0 ? null : SealedFile.open(directory, formatName(position))) {
            if (file == null) {
                return overlay.mergeRows(null, changes, growthCheck);
            }
            PayloadInputStream input = file.openStream(IoPacer.UNPACED);
            readHeader(input);
            StateSnapshot.skipToRows(input);
            PackedRows rows = overlay.mergeRows(input, changes, growthCheck);
            input.skipToEnd();
            return rows;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static CheckpointHeader readHeader(InputStream input) throws IOException {
        int length = new ByteReader(input.readNBytes(Integer.BYTES)).readInt();
        return CheckpointHeader.decode(new ByteReader(input.readNBytes(Math.max(0, length))));
    }
}
