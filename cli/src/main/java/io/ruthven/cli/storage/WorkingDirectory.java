package io.ruthven.cli.storage;

import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.Location;
import io.ruthven.cli.framework.S3Options;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.tables.store.S3Mirror;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The directory of a {@link Location}: that directory itself, or a temporary mirror of an S3 URL. */
public final class WorkingDirectory {
    private final Location location;
    private final Path path;
    private final @Nullable S3Mirror mirror;
    private final Set<String> downloadedKeys = new HashSet<>();

    @FunctionalInterface
    public interface Job<T> {
        T runIn(WorkingDirectory directory) throws IOException;
    }

    private WorkingDirectory(Location location, Path path, @Nullable S3Mirror mirror) {
        this.location = location;
        this.path = path;
        this.mirror = mirror;
    }

    /** A mirror starts empty. The message of a failure names the URL instead of the temporary directory. */
    public static <T> T runJob(
            Location location, S3Options options, Duration timeout, Consumer<String> progressListener, Job<T> job)
            throws IOException {
        if (location instanceof Location.Local local) {
            return job.runIn(new WorkingDirectory(location, local.directory(), null));
        }
        try (TemporaryDirectory temporary =
                        new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")), "ruthven-s3-");
                S3Mirror mirror = new S3Mirror(
                        ((Location.Remote) location).url(),
                        options.createSettings(timeout),
                        temporary.getPath(),
                        progressListener)) {
            WorkingDirectory directory = new WorkingDirectory(location, temporary.getPath(), mirror);
            try {
                return job.runIn(directory);
            } catch (IOException | RuntimeException e) {
                String message = ErrorReporter.describeFailure(e);
                String translated = directory.translateMessage(message);
                if (translated.equals(message)) {
                    throw e;
                }
                throw e instanceof UsageException
                        ? new UsageException(translated)
                        : new CommandFailedException(translated, e);
            }
        }
    }

    public Path getPath() {
        return path;
    }

    public boolean isMirror() {
        return mirror != null;
    }

    /** Returns the keys under the URL; none for a local directory. */
    public Set<String> listRemoteKeys() throws IOException {
        return mirror == null ? Set.of() : mirror.listKeys();
    }

    public void downloadFiles() throws IOException {
        downloadFiles(key -> true);
    }

    /** Downloads the objects whose keys meet {@code filter}, unless an earlier call has. */
    public void downloadFiles(Predicate<String> filter) throws IOException {
        if (mirror != null) {
            mirror.downloadFiles(mirror.listKeys().stream()
                    .filter(filter)
                    .filter(downloadedKeys::add)
                    .toList());
        }
    }

    /** See {@link S3Mirror#uploadChanges}. */
    public void uploadChanges(Set<String> manifestNames) throws IOException {
        if (mirror != null) {
            mirror.uploadChanges(manifestNames);
        }
    }

    /** Replaces the temporary directory by the URL. */
    public String translateMessage(String message) {
        return mirror == null
                ? message
                : message.replace(path + "/", location.toString()).replace(path.toString(), location.toString());
    }
}
