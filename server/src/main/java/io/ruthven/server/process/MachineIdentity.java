package io.ruthven.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Tells a machine from every other that can run at the same time, including a clone of its system image. */
final class MachineIdentity {
    /** The {@code addr_assign_type} of an address that belongs to the device. */
    private static final List<String> PERMANENT_ADDRESS = List.of("0");

    private MachineIdentity() {}

    /**
     * Returns the identity of the machine whose file system starts at {@code root}. It outlasts a reboot only if a
     * network device has a permanent address, because nothing else distinguishes a reboot from a clone.
     */
    static String readIdentity(Path root) throws IOException {
        List<String> parts = new ArrayList<>(readLines(root.resolve("etc/machine-id")));
        parts.addAll(readLines(root.resolve("proc/sys/kernel/hostname")));
        List<String> addresses = listPermanentAddresses(root.resolve("sys/class/net"));
        parts.addAll(addresses);
        if (addresses.isEmpty()) {
            parts.addAll(readLines(root.resolve("proc/sys/kernel/random/boot_id")));
            // The containers of one host share the boot ID.
            parts.add(String.valueOf(Files.getAttribute(root.resolve("dev/shm"), "unix:dev")));
        }
        return parts.toString();
    }

    private static List<String> listPermanentAddresses(Path interfacesDirectory) throws IOException {
        List<String> addresses = new ArrayList<>();
        if (Files.isDirectory(interfacesDirectory)) {
            try (Stream<Path> interfaces = Files.list(interfacesDirectory)) {
                for (Path path : interfaces.toList()) {
                    if (Files.exists(path.resolve("device"))) {
                        addresses.addAll(readPermanentAddress(path));
                    }
                }
            }
        }
        return addresses.stream().sorted().toList();
    }

    /** A bond gives all its ports the address of whichever came up first, and keeps their own in another file. */
    private static List<String> readPermanentAddress(Path interfaceDirectory) throws IOException {
        List<String> ownAddress = readLines(interfaceDirectory.resolve("bonding_slave/perm_hwaddr"));
        return ownAddress.isEmpty()
                        && readLines(interfaceDirectory.resolve("addr_assign_type"))
                                .equals(PERMANENT_ADDRESS)
                ? readLines(interfaceDirectory.resolve("address"))
                : ownAddress;
    }

    private static List<String> readLines(Path file) throws IOException {
        return Files.isReadable(file) ? Files.readAllLines(file) : List.of();
    }
}
