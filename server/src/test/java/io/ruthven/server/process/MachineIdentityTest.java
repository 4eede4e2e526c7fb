package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every machine here has the same machine ID and host name. */
class MachineIdentityTest {
    private static final int PERMANENT = 0;
    private static final int RANDOM = 1;
    private static final int SET = 3;

    @TempDir
    private Path root;

    @Test
    void cloneDiffersByItsNetworkAddress() throws IOException {
        assertThat(readIdentity("boot-2", "02:00:00:00:00:02", PERMANENT))
                .isNotEqualTo(readIdentity("boot-1", "02:00:00:00:00:01", PERMANENT));
    }

    @Test
    void rebootKeepsTheIdentity() throws IOException {
        assertThat(readIdentity("boot-2", "02:00:00:00:00:01", PERMANENT))
                .isEqualTo(readIdentity("boot-1", "02:00:00:00:00:01", PERMANENT));
    }

    @Test
    void identityLastsOneBootWithoutAPermanentAddress() throws IOException {
        assertThat(readIdentity("boot-1", "02:00:00:00:00:01", RANDOM))
                .isEqualTo(readIdentity("boot-1", "02:00:00:00:00:02", RANDOM))
                .isNotEqualTo(readIdentity("boot-2", "02:00:00:00:00:01", RANDOM));
    }

    @Test
    void bondedPortCountsWithItsOwnAddressWhicheverTheBondTakes() throws IOException {
        String unbonded = readIdentity("boot-1", "02:00:00:00:00:01", PERMANENT);
        Path ownAddressFile = Files.createDirectories(root.resolve("sys/class/net/eth0/bonding_slave"))
                .resolve("perm_hwaddr");
        Files.writeString(ownAddressFile, "02:00:00:00:00:01\n");

        assertThat(readIdentity("boot-2", "02:00:00:00:00:01", SET)).isEqualTo(unbonded);
        assertThat(readIdentity("boot-3", "02:00:00:00:00:02", SET)).isEqualTo(unbonded);
        Files.writeString(ownAddressFile, "02:00:00:00:00:03\n");
        assertThat(readIdentity("boot-3", "02:00:00:00:00:02", SET)).isNotEqualTo(unbonded);
    }

    private String readIdentity(String bootId, String address, int addressType) throws IOException {
        Files.createDirectories(root.resolve("dev/shm"));
        Files.createDirectories(root.resolve("sys/class/net/eth0/device"));
        Files.createDirectories(root.resolve("proc/sys/kernel/random"));
        Files.createDirectories(root.resolve("etc"));
        Files.writeString(root.resolve("etc/machine-id"), "0123456789abcdef\n");
        Files.writeString(root.resolve("proc/sys/kernel/hostname"), "replica\n");
        Files.writeString(root.resolve("proc/sys/kernel/random/boot_id"), bootId + "\n");
        Files.writeString(root.resolve("sys/class/net/eth0/address"), address + "\n");
        Files.writeString(root.resolve("sys/class/net/eth0/addr_assign_type"), addressType + "\n");
        return MachineIdentity.readIdentity(root);
    }
}
