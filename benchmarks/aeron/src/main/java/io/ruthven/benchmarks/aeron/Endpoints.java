package io.ruthven.benchmarks.aeron;

import io.ruthven.cli.framework.UsageException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The UDP endpoints of a cluster whose member with ID N runs on {@code hosts.get(N)}. */
record Endpoints(List<String> hosts) {
    static final int MEMBER_COUNT = 3;
    static final String LOOPBACK_HOST = "127.0.0.1";
    static final Endpoints LOOPBACK = new Endpoints(Collections.nCopies(MEMBER_COUNT, LOOPBACK_HOST));
    static final String INGRESS_CHANNEL = "aeron:udp?term-length=256k";

    private static final int BASE_PORT = 9100;
    private static final int PORTS_PER_MEMBER = 100;

    /** A member's endpoints are ingress, consensus, log, catch-up and archive control, in this order. */
    private static final int ARCHIVE_PORT_OFFSET = 4;

    private static final int FIRST_WILDCARD_PORT_OFFSET = 10;

    Endpoints {
        if (hosts.size() != MEMBER_COUNT) {
            throw new UsageException("--hosts is " + hosts + "; expected " + MEMBER_COUNT + " hosts");
        }
    }

    static String formatEgressChannel(String generatorHost) {
        return "aeron:udp?term-length=256k|endpoint=" + generatorHost + ":" + getPort(MEMBER_COUNT, 0);
    }

    String formatMembers() {
        StringBuilder members = new StringBuilder();
        for (int memberId = 0; memberId < MEMBER_COUNT; memberId++) {
            members.append(memberId);
            for (int portOffset = 0; portOffset <= ARCHIVE_PORT_OFFSET; portOffset++) {
                members.append(',').append(formatEndpoint(memberId, portOffset));
            }
            members.append('|');
        }
        return members.toString();
    }

    String formatIngressEndpoints() {
        return IntStream.range(0, MEMBER_COUNT)
                .mapToObj(memberId -> memberId + "=" + formatEndpoint(memberId, 0))
                .collect(Collectors.joining(","));
    }

    String formatArchiveChannel(int memberId) {
        return "aeron:udp?term-length=64k|endpoint=" + formatEndpoint(memberId, ARCHIVE_PORT_OFFSET);
    }

    String formatWildcardChannel(int memberId) {
        return "aeron:udp?endpoint=" + hosts.get(memberId) + ":0";
    }

    static String formatWildcardPortRange(int memberId) {
        return getPort(memberId, FIRST_WILDCARD_PORT_OFFSET) + " " + getPort(memberId, PORTS_PER_MEMBER - 1);
    }

    private String formatEndpoint(int memberId, int portOffset) {
        return hosts.get(memberId) + ":" + getPort(memberId, portOffset);
    }

    private static int getPort(int memberId, int portOffset) {
        return BASE_PORT + PORTS_PER_MEMBER * memberId + portOffset;
    }
}
