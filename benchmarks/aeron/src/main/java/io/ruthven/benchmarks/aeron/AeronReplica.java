package io.ruthven.benchmarks.aeron;

import io.aeron.archive.Archive;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One cluster member. Arguments: member ID and data directory. It runs until its standard input is closed. */
public final class AeronReplica {
    static final int MEMBER_COUNT = 3;
    static final String INGRESS_CHANNEL = "aeron:udp?term-length=256k";

    private static final int BASE_PORT = 9100;
    private static final int PORTS_PER_MEMBER = 100;

    /** A member's endpoints are ingress, consensus, log, catch-up and archive control, in this order. */
    private static final int ARCHIVE_PORT_OFFSET = 4;

    private static final String ANY_PORT_CHANNEL = "aeron:udp?endpoint=127.0.0.1:0";

    private AeronReplica() {}

    public static void main(String[] arguments) throws IOException {
        int memberId = Integer.parseInt(arguments[0]);
        Path dataDirectory = Path.of(arguments[1]);
        ClusteredMediaDriver.launch(
                new MediaDriver.Context()
                        .receiverWildcardPortRange(
                                getPort(memberId, 10) + " " + getPort(memberId, PORTS_PER_MEMBER - 1))
                        .errorHandler(Throwable::printStackTrace),
                new Archive.Context()
                        .archiveDir(dataDirectory.resolve("archive").toFile())
                        .controlChannel(
                                "aeron:udp?term-length=64k|endpoint=" + getEndpoint(memberId, ARCHIVE_PORT_OFFSET))
                        .replicationChannel(ANY_PORT_CHANNEL)
                        .archiveClientContext(new AeronArchive.Context().controlResponseChannel(ANY_PORT_CHANNEL))
                        .errorHandler(Throwable::printStackTrace),
                new ConsensusModule.Context()
                        .clusterMemberId(memberId)
                        .clusterMembers(formatMembers())
                        .clusterDir(dataDirectory.resolve("cluster").toFile())
                        .ingressChannel(INGRESS_CHANNEL)
                        .replicationChannel(ANY_PORT_CHANNEL)
                        .maxConcurrentSessions(400)
                        .errorHandler(Throwable::printStackTrace));
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .clusterDir(dataDirectory.resolve("cluster").toFile())
                .clusteredService(new PositionService(dataDirectory.resolve("cut")))
                .errorHandler(Throwable::printStackTrace));
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }

    private static String formatMembers() {
        StringBuilder members = new StringBuilder();
        for (int memberId = 0; memberId < MEMBER_COUNT; memberId++) {
            members.append(memberId);
            for (int portOffset = 0; portOffset <= ARCHIVE_PORT_OFFSET; portOffset++) {
                members.append(',').append(getEndpoint(memberId, portOffset));
            }
            members.append('|');
        }
        return members.toString();
    }

    static String formatIngressEndpoints() {
        return IntStream.range(0, MEMBER_COUNT)
                .mapToObj(memberId -> memberId + "=" + getEndpoint(memberId, 0))
                .collect(Collectors.joining(","));
    }

    static String getEgressChannel() {
        return "aeron:udp?term-length=256k|endpoint=" + getEndpoint(MEMBER_COUNT, 0);
    }

    private static String getEndpoint(int memberId, int portOffset) {
        return "127.0.0.1:" + getPort(memberId, portOffset);
    }

    private static int getPort(int memberId, int portOffset) {
        return BASE_PORT + PORTS_PER_MEMBER * memberId + portOffset;
    }
}
