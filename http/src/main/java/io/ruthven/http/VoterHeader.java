package io.ruthven.http;

import io.ruthven.protocol.wire.ClusterDirectory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The response header from which an HTTP client learns the current voters. Its value is a JSON object. */
final class VoterHeader {
    static final String NAME = "Ruthven-Voters";

    /** {@code index} is the log index of the voter list, and {@code leader} is 0 if unknown. */
    record Value(long index, int leader, Map<Integer, String> httpAddresses, List<Integer> removed) {}

    private VoterHeader() {}

    static String formatValue(ClusterDirectory directory, int leaderId) {
        Map<Integer, String> addresses = new TreeMap<>();
        for (ClusterDirectory.Server server : directory.servers()) {
            if (directory.voterIds().contains(server.id())
                    && !server.httpAddress().isEmpty()) {
                addresses.put(server.id(), server.httpAddress());
            }
        }
        Value value = new Value(directory.membershipIndex(), leaderId, addresses, directory.removedIds());
        return new String(Json.formatValue(value), StandardCharsets.UTF_8);
    }
}
