package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumeMemoryTest {
    @Test
    void recordLastsAsLongAsItsDataDirectory(@TempDir Path kept, @TempDir Path deleted) throws IOException {
        ResumeMemory.mapFile(kept, 1).put(0, (byte) 1);
        ResumeMemory.mapFile(deleted, 1).put(0, (byte) 2);
        Path orphan = ResumeMemory.getPath(deleted, 1);
        assertThat(orphan).exists();
        Files.delete(deleted);

        assertThat(ResumeMemory.mapFile(kept, 1).get(0)).isOne();
        assertThat(orphan).doesNotExist();
    }
}
