package io.ruthven.cli.testing;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Unpacks the fixtures of released versions. */
public final class ZipArchives {
    private ZipArchives() {}

    public static void extractAll(Path archive, Path target) throws IOException {
        extractMatching(archive, target, name -> true);
    }

    /** Extracts the files whose names, such as {@code /log/hard-state}, satisfy {@code nameFilter}. */
    public static void extractMatching(Path archive, Path target, Predicate<String> nameFilter) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> entries = Files.walk(zip.getPath("/"))) {
            for (Path entry : entries.filter(Files::isRegularFile).toList()) {
                if (nameFilter.test(entry.toString())) {
                    Path file = Path.of(target.toString(), entry.toString());
                    Files.createDirectories(file.getParent());
                    Files.copy(entry, file);
                }
            }
        }
    }
}
