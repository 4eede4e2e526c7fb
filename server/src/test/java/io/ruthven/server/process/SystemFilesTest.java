package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemFilesTest {
    private static final long PARTITION = (254 << 8) | 1;

    @TempDir
    Path root;

    @BeforeEach
    void createDiskWithOneQueue() throws IOException {
        Files.createSymbolicLink(
                Files.createDirectories(root.resolve("sys/dev/block")).resolve("254:1"),
                Files.createDirectories(root.resolve("sys/devices/pci/virtio1/block/vda/vda1")));
        addInterrupt(35, "virtio1-config", "2");
        addInterrupt(36, "virtio1-req.0", "11");
        writeFile("proc/self/status", "Cpus_allowed_list:\t0,8-15\nMems_allowed_list:\t0\n");
    }

    @Test
    void findsTheCpuOfTheOnlyQueue() throws IOException {
        assertThat(findCpu(PARTITION)).hasValue(11);
    }

    @Test
    void ignoresADiskWithSeveralQueues() throws IOException {
        addInterrupt(37, "virtio1-req.1", "12");
        assertThat(findCpu(PARTITION)).isEmpty();
    }

    @Test
    void ignoresACpuThatTheOperatorExcluded() throws IOException {
        writeFile("proc/self/status", "Cpus_allowed_list:\t0-10,12\nMems_allowed_list:\t11\n");
        assertThat(findCpu(PARTITION)).isEmpty();
    }

    @Test
    void ignoresAFileSystemWithoutABlockDevice() throws IOException {
        assertThat(findCpu(23)).isEmpty();
    }

    @Test
    void detectsQuotaBelowTheAllowedCpuCount() {
        assertThat(new SystemFiles(root).hasCpuQuota(8)).isTrue();
        assertThat(new SystemFiles(root).hasCpuQuota(9)).isFalse();
    }

    private OptionalInt findCpu(long deviceNumber) throws IOException {
        return new SystemFiles(root).findInterruptCpu(deviceNumber);
    }

    private void addInterrupt(int number, String name, String cpuList) throws IOException {
        writeFile("sys/devices/pci/msi_irqs/" + number, "msix\n");
        writeFile("proc/irq/" + number + "/effective_affinity_list", cpuList + "\n");
        Files.createDirectory(root.resolve("proc/irq/" + number + "/" + name));
    }

    private void writeFile(String name, String content) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), content);
    }
}
