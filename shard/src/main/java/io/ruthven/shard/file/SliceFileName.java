package io.ruthven.shard.file;

import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names the file of one slice at a slice checkpoint. The term shows a rolled-back log without reading the file. */
public record SliceFileName(long position, long term, int slice) implements Comparable<SliceFileName> {
    private static final Pattern PATTERN =
            Pattern.compile(SealedFileNames.SLICES + "/([0-9]{18})-([0-9]{1,18})-([0-9]{3})");
    private static final Comparator<SliceFileName> ORDER = Comparator.comparingLong(SliceFileName::position)
            .thenComparingLong(SliceFileName::term)
            .thenComparingInt(SliceFileName::slice);

    public SliceFileName(Watermark checkpoint, int slice) {
        this(checkpoint.position(), checkpoint.term(), slice);
    }

    /** Returns null unless {@code name} is a result of {@link #toString}. */
    public static @Nullable SliceFileName parseName(String name) {
        Matcher matcher = PATTERN.matcher(name);
        return matcher.matches()
                ? new SliceFileName(
                        Long.parseLong(matcher.group(1)),
                        Long.parseLong(matcher.group(2)),
                        Integer.parseInt(matcher.group(3)))
                : null;
    }

    /** Blocks, and returns the names in ascending order. */
    public static List<SliceFileName> listNames(DataDirectory directory) {
        return directory.listFiles(SealedFileNames.SLICES).stream()
                .map(SliceFileName::parseName)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
    }

    /**
     * Returns whether the log lacks this checkpoint, by a {@code status} that has probed its position. The log lists every
     * checkpoint from the stable position on, which also shows a rollback that has reused the term. A file from
     * before the origin belongs to an abandoned migration.
     */
    public boolean isForeign(SliceStatus status) {
        return status.probedTerm() != term
                || (position
                                >= Math.max(
                                        status.stablePosition(),
                                        status.origin().watermark().position())
                        && status.checkpoints().stream().noneMatch(checkpoint -> checkpoint.getPosition() == position));
    }

    SealedFileInfo describeFile(SliceFile file) {
        return new SealedFileInfo(toString(), file.size(), file.checksum());
    }

    String getScratchName() {
        return DataDirectory.SCRATCH + "/" + toString().replace('/', '-');
    }

    @Override
    public int compareTo(SliceFileName other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return SealedFileNames.formatName(SealedFileNames.SLICES, position)
                + String.format(Locale.ROOT, "-%d-%03d", term, slice);
    }
}
