package io.ruthven.client.config;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The parsed contents of a small text file that may be replaced while the process runs. */
public final class ReloadingFile<T> {
    /** Parses a file's text, and throws {@link IllegalArgumentException} if it is invalid. */
    @FunctionalInterface
    public interface Parser<T> {
        T parse(String text) throws IOException, GeneralSecurityException;
    }

    private final Path file;
    private final Parser<T> parser;
    private volatile Version<T> version;
    private @Nullable String lastWarning;

    private record Version<T>(String text, T value) {}

    public ReloadingFile(Path file, Parser<T> parser) {
        this.file = file;
        this.parser = parser;
        this.version = parseFile(file, text -> new Version<>(text, parser.parse(text)));
    }

    /** Reads {@code file} once. Every failure becomes a {@link ConfigException} that names the file. */
    public static <T> T parseFile(Path file, Parser<T> parser) {
        try {
            return parser.parse(Files.readString(file));
        } catch (NoSuchFileException e) {
            throw new ConfigException(file + ": no such file", e);
        } catch (AccessDeniedException e) {
            throw new ConfigException(file + ": permission denied", e);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new ConfigException(file + ": " + e.getMessage(), e);
        }
    }

    /** Returns the last valid contents without I/O. */
    public T getValue() {
        return version.value();
    }

    /** Reads the file again. If it has become invalid, logs that once and keeps the last valid contents. */
    public synchronized T reloadValue() {
        Version<T> current = version;
        try {
            version = parseFile(
                    file, text -> text.equals(current.text()) ? current : new Version<>(text, parser.parse(text)));
            lastWarning = null;
        } catch (ConfigException e) {
            if (!Objects.equals(e.getMessage(), lastWarning)) {
                lastWarning = e.getMessage();
                System.getLogger(ReloadingFile.class.getName())
                        .log(Level.WARNING, "{0}; the previous contents stay in effect", lastWarning);
            }
        }
        return version.value();
    }
}
