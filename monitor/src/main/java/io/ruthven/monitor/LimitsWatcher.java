package io.ruthven.monitor;

import io.ruthven.csv.CsvOptions;
import io.ruthven.monitor.limit.LimitsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the limits file again whenever it has changed and then stayed the same, so a half-written file is not applied. */
final class LimitsWatcher {
    static final long POLL_INTERVAL_MS = 500;

    /** A refused file may name an account that has been defined since. */
    private static final int RETRY_POLL_COUNT = 20;

    private static final int STABLE_POLL_COUNT = 2;

    private final Path file;
    private final CsvOptions options;
    private final Consumer<String> log;
    private List<?> observedVersion;
    private int unchangedCount = Integer.MAX_VALUE / 2;
    private volatile @Nullable String error;

    LimitsWatcher(Path file, CsvOptions options, Consumer<String> log) {
        this.file = file;
        this.options = options;
        this.log = log;
        observedVersion = readVersion();
    }

    LimitsFile readLimits() {
        return LimitsFile.readFile(file, options);
    }

    @Nullable
    String getError() {
        return error;
    }

    /** {@code installer} throws if it refuses the limits. */
    void pollFile(Consumer<LimitsFile> installer) {
        List<?> version = readVersion();
        unchangedCount = version.equals(observedVersion) ? unchangedCount + 1 : 0;
        observedVersion = version;
        if (unchangedCount != STABLE_POLL_COUNT
                && (error == null || unchangedCount % RETRY_POLL_COUNT != RETRY_POLL_COUNT - 1)) {
            return;
        }
        try {
            LimitsFile limits = readLimits();
            if (readVersion().equals(version)) {
                installer.accept(limits);
                error = null;
                log.accept("Loaded " + limits.limits().size() + " limits from " + file);
            }
        } catch (RuntimeException e) {
            String message = Files.exists(file) ? e.getMessage() : file + ": no such file";
            if (!Objects.equals(message, error)) {
                log.accept(message + "; the earlier limits stay in force");
            }
            error = String.valueOf(message);
        }
    }

    private List<?> readVersion() {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return Arrays.asList(attributes.fileKey(), attributes.lastModifiedTime(), attributes.size());
        } catch (IOException e) {
            return List.of();
        }
    }
}
