package partitioning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The NAME=VALUE settings of one run, and the placement of its roles on hosts. README.md lists the names. */
final class Options {
    static final int REPLICA_COUNT = 3;

    enum Kind {
        GATEWAY,
        GROUP,
        SHARD,
        CONSUMER,
        ROOT,
        COORDINATOR
    }

    /** The acknowledgement path. NONE bypasses the root: with several groups it gives no global positions. */
    enum Mode {
        NONE,
        PLAIN,
        OVERLAP,
        DIRECT
    }

    enum CutKind {
        DIGEST,
        FULL
    }

    enum DigestKind {
        NONE,
        MURMUR128,
        SHA256
    }

    record Role(int id, Kind kind, int index, int replica, int hostIndex) {
        String getName() {
            return kind.name().toLowerCase(Locale.ROOT) + index + "." + replica;
        }
    }

    /** {@code length} is a number of seconds if {@code cutKind} is null, and otherwise a number of cuts. */
    record Phase(
            String text,
            String rate,
            double length,
            Mode mode,
            CutKind cutKind,
            long sendIntervalNs,
            long rootIntervalNs) {}

    private final Map<String, String> values = new HashMap<>();
    final List<Role> roles = new ArrayList<>();
    final List<Phase> phases = new ArrayList<>();
    final String name, dataDirectory, fault;
    final String[] hosts;
    final DigestKind digestKind;
    final int groupCount, shardCount, shardReplicaCount, connectionCount, rowCount, idCapacity, windowFillCount;
    final int renderThreadCount, streamCount, fileBytes, firstPort, cutPauseMs, settleMs, startTimeoutSeconds;
    final long sendIntervalNs, entryIntervalNs, rootIntervalNs, shuffleDelayNs;

    Options(List<String> arguments) {
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            if (parts.length != 2) {
                throw new IllegalArgumentException("argument is " + argument + "; expected NAME=VALUE");
            }
            values.put(parts[0], parts[1]);
        }
        name = takeString("name", "run");
        hosts = takeString("hosts", "127.0.0.1").split(",");
        dataDirectory = takeString("data_directory", ".");
        fault = takeString("fault", "none");
        digestKind = DigestKind.valueOf(takeString("digest", "murmur128").toUpperCase(Locale.ROOT));
        groupCount = takeInt("groups", 1);
        shardCount = takeInt("shards", groupCount);
        shardReplicaCount = takeInt("shard_replicas", 2);
        connectionCount = takeInt("connections", 1);
        rowCount = takeInt("rows", 2_000_000);
        idCapacity = takeInt("id_capacity", 11_000_000);
        windowFillCount = takeInt("window", 131_072);
        renderThreadCount = takeInt("render_threads", 4);
        streamCount = takeInt("streams", 3);
        fileBytes = takeInt("file_mb", 128) << 20;
        firstPort = takeInt("first_port", 13_500);
        cutPauseMs = takeInt("cut_pause_ms", 150);
        settleMs = takeInt("settle_ms", 700);
        startTimeoutSeconds = takeInt("start_timeout_s", 240);
        sendIntervalNs = takeInt("send_us", 1000) * 1000L;
        entryIntervalNs = takeInt("entry_us", 0) * 1000L;
        rootIntervalNs = takeInt("root_us", 500) * 1000L;
        shuffleDelayNs = takeInt("shuffle_us", 5000) * 1000L;
        parsePhases(takeString("phases", "250000/3/overlap"));
        addRoles(Kind.GATEWAY, groupCount, 1, "gateway_hosts");
        addRoles(Kind.GROUP, groupCount, REPLICA_COUNT, "group_hosts");
        addRoles(Kind.SHARD, shardCount, shardReplicaCount, "shard_hosts");
        addRoles(Kind.CONSUMER, shardCount, 1, "consumer_hosts");
        addRoles(Kind.ROOT, 1, REPLICA_COUNT, "root_hosts");
        roles.add(new Role(roles.size(), Kind.COORDINATOR, 0, 0, getRole(Kind.ROOT, 0, 2).hostIndex));
        if (!values.isEmpty()) {
            throw new IllegalArgumentException("unknown options " + values.keySet());
        }
    }

    Role getRole(Kind kind, int index, int replica) {
        return roles.stream()
                .filter(role -> role.kind == kind && role.index == index && role.replica == replica)
                .findFirst()
                .orElseThrow();
    }

    /** With shard_replicas=2 only the followers send row changes. */
    int getFirstFeedingReplica() {
        return REPLICA_COUNT - shardReplicaCount;
    }

    boolean hasFullCuts() {
        return phases.stream().anyMatch(phase -> phase.cutKind == CutKind.FULL);
    }

    private void parsePhases(String list) {
        for (String text : list.split(",")) {
            String[] overrides = text.split(":");
            String[] parts = overrides[0].toUpperCase(Locale.ROOT).split("/");
            CutKind cutKind = parts.length > 3 ? CutKind.valueOf(parts[3]) : null;
            Mode mode = Mode.valueOf(parts[2]);
            if (mode == Mode.NONE && cutKind != null) {
                throw new IllegalArgumentException("phase is " + text + "; mode none cannot order cuts");
            }
            phases.add(new Phase(
                    text,
                    parts[0],
                    Double.parseDouble(parts[1]),
                    mode,
                    cutKind,
                    overrides.length > 1 ? Long.parseLong(overrides[1]) * 1000 : sendIntervalNs,
                    overrides.length > 2 ? Long.parseLong(overrides[2]) * 1000 : rootIntervalNs));
        }
    }

    /** Gives each process its own host if the list is long enough, and otherwise rotates the replicas over the list. */
    private void addRoles(Kind kind, int count, int replicaCount, String hostOption) {
        List<Integer> hostIndexes = new ArrayList<>();
        for (String range : takeString(hostOption, "0").split(",")) {
            int[] bounds =
                    Arrays.stream(range.split("-")).mapToInt(Integer::parseInt).toArray();
            for (int hostIndex = bounds[0]; hostIndex <= bounds[bounds.length - 1]; hostIndex++) {
                hostIndexes.add(hostIndex);
            }
        }
        boolean isSeparate = hostIndexes.size() >= count * replicaCount;
        for (int index = 0; index < count; index++) {
            for (int replica = 0; replica < replicaCount; replica++) {
                int slot = isSeparate ? index * replicaCount + replica : (index + replica) % hostIndexes.size();
                roles.add(new Role(roles.size(), kind, index, replica, hostIndexes.get(slot)));
            }
        }
    }

    private String takeString(String option, String defaultValue) {
        return values.containsKey(option) ? values.remove(option) : defaultValue;
    }

    private int takeInt(String option, int defaultValue) {
        return Integer.parseInt(takeString(option, Integer.toString(defaultValue)));
    }
}
