package io.ruthven.server.read;

import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.read.EntryEncoder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One slice at the position of a read.
 *
 * @param encoderFactory runs at most once, on a worker
 * @param rows the snapshot that the encoder reads, if any. The receiver closes it
 */
public record SliceSource(
        int slice,
        Supplier<EntryEncoder> encoderFactory,
        @Nullable PositionSnapshot rows) {}
