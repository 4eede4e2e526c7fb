package io.ruthven.storage.file;

import static io.ruthven.storage.file.DataFile.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.NonWritableChannelException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void behavesAlikeOnDiskAndInMemory(boolean onDisk) {
        try (DataDirectory directory = onDisk ? DiskDirectory.open(root.resolve("a/b")) : new MemoryDirectory(1)) {
            byte[] expected = new byte[9 << 20];
            new SplittableRandom(1).nextBytes(expected);
            DataFile file = directory.createFile("scratch/x");
            file.write(0, expected, 0, expected.length);
            file.sync();
            directory.renameFile("scratch/x", "history/1");

            byte[] actual = new byte[expected.length];
            file.read(0, actual, 0, actual.length);
            assertThat(actual).isEqualTo(expected);
            assertThat(directory.listFiles("history")).containsExactly("history/1");
            assertThatThrownBy(() -> file.read(BLOCK_BYTES, actual, 0, actual.length))
                    .isInstanceOf(CorruptFileException.class);

            directory.deleteFileGradually("history/1", IoPacer.UNPACED);
            assertThat(directory.listFiles("scratch")).isEmpty();
            assertThatThrownBy(() -> directory.openFile("history/1")).hasMessage("file history/1 is missing");
        }
    }

    @Test
    void refusesSecondUserUntilClosed() {
        DiskDirectory first = DiskDirectory.open(root);
        assertThatThrownBy(() -> DiskDirectory.open(root)).hasMessageContaining("another process is using it");
        first.close();
        DiskDirectory.open(root).close();
    }

    @Test
    void fileThatIsOpenedForReadingNeedsNoWriteAccess(@TempDir Path root) {
        try (DiskDirectory disk = DiskDirectory.open(root)) {
            disk.createFile("history/1").close();

            // File modes do not bind root, so the access mode of the handle is tested instead.
            DataFile file = disk.openFileForReading("history/1");

            assertThatThrownBy(() -> file.truncate(0)).isInstanceOf(NonWritableChannelException.class);
        }
    }
}
