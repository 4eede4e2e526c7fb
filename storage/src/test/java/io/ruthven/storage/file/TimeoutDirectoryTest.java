package io.ruthven.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.UncheckedIOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TimeoutDirectoryTest {
    @Test
    void readsFailWhileTheDirectoryHangsAndSucceedAfterwards() throws InterruptedException {
        MemoryDirectory contents = new MemoryDirectory(0);
        contents.createFile("history/1");
        TimeoutDirectory directory = new TimeoutDirectory(contents, Duration.ofMillis(200));

        // Every method of a MemoryDirectory needs its monitor.
        synchronized (contents) {
            assertThatThrownBy(() -> directory.openFile("history/1")).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(directory::isMounted).hasMessageContaining("within 200 ms");
        }

        while (catchThrowable(() -> assertThat(directory.hasFile("history/1")).isTrue()) != null) {
            Thread.sleep(10);
        }
    }
}
