package io.ruthven.client.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFileTest {
    private final byte[] contents = new byte[20 << 20];

    @TempDir
    Path directory;

    @Test
    void fileWithBackgroundSyncsIsComplete() throws IOException {
        new Random(1).nextBytes(contents);
        Path target = directory.resolve("target");

        OutputFile.writeFile(target, output -> {
            for (int offset = 0; offset < contents.length; offset += 4096) {
                output.write(contents, offset, 4096);
            }
        });

        assertThat(Files.readAllBytes(target)).isEqualTo(contents);
        assertThat(directory.toFile().list()).containsExactly("target");
    }

    @Test
    void linkReplacesTheTargetOrLeavesAFileToWrite() throws IOException {
        Path original = Files.writeString(directory.resolve("original"), "contents");
        Path target = Files.writeString(directory.resolve("target"), "previous");

        try (OutputFile file = new OutputFile(target)) {
            assertThat(file.tryLinkTo(directory)).isFalse();
            assertThat(file.getTemporaryPath()).isEmptyFile();
            assertThat(file.tryLinkTo(original)).isTrue();
            file.commit();
        }

        assertThat(Files.isSameFile(original, target)).isTrue();
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("original", "target");
    }

    @Test
    void failureDuringBackgroundSyncKeepsThePreviousFile() throws IOException {
        Path target = Files.writeString(directory.resolve("target"), "previous");

        assertThatThrownBy(() -> OutputFile.writeFile(target, output -> {
                    output.write(contents);
                    throw new IOException("injected");
                }))
                .hasMessage("injected");

        assertThat(target).hasContent("previous");
        assertThat(directory.toFile().list()).containsExactly("target");
    }

    @Test
    void filesArePrivateUnlessTheDirectoryIsSharedWithItsGroup() throws IOException {
        OutputFile.writeFile(directory.resolve("private/target"), output -> {});
        Files.setAttribute(directory, "unix:mode", Integer.parseInt("2750", 8));
        OutputFile.writeFile(directory.resolve("target"), output -> {});

        assertThat(Files.getPosixFilePermissions(directory.resolve("private")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThat(Files.getPosixFilePermissions(directory.resolve("private/target")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        // The umask applies to both files.
        Path expected = Files.createFile(
                directory.resolve("expected"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
        assertThat(Files.getPosixFilePermissions(directory.resolve("target")))
                .isEqualTo(Files.getPosixFilePermissions(expected));
    }

    @Test
    void deletesTheTemporaryFileOfADeadProcessOnly() throws IOException {
        String liveName;
        try (OutputFile file = new OutputFile(directory.resolve("other/target"))) {
            liveName = file.getTemporaryPath().getFileName().toString();
        }
        Files.createFile(directory.resolve(liveName));
        Files.createFile(directory.resolve(liveName.replaceFirst("\\d+", "999999999")));

        OutputFile.writeFile(directory.resolve("target"), output -> {});

        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("other", "target", liveName);
    }

    @Test
    void symbolicLinkIsNeitherReplacedNorFollowed() throws IOException {
        Path archived = Files.writeString(directory.resolve("archived"), "previous");
        Path link = Files.createSymbolicLink(directory.resolve("link"), archived);

        assertThatThrownBy(() -> OutputFile.writeFile(link, output -> {})).hasMessageContaining("symbolic link");

        assertThat(link).isSymbolicLink().hasContent("previous");
    }
}
