package partitioning;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Sets the load of each phase, requests and times cuts on one clock, and checks every cut against the gateways. */
final class Coordinator {
    private static final int REPLY_TIMEOUT_SECONDS = 40;

    private record Reply(Options.Role role, long receivedNs, long[] values, String text) {}

    private record Cut(long position, long[] totals, double orderedMs, double receivedMs, double verifiedMs) {}

    private final Options options;
    private final List<Link> links = new ArrayList<>();
    private final Map<Link.Type, BlockingQueue<Reply>> replies = new EnumMap<>(Link.Type.class);
    private final List<Cut> cuts = new ArrayList<>();
    private final double[] closedLoopRates;

    Coordinator(RoleProcess process) throws Exception {
        options = process.options;
        closedLoopRates = new double[options.groupCount];
        for (Link.Type type : Link.Type.VALUES) {
            replies.put(type, new LinkedBlockingQueue<>());
        }
        for (Options.Role role : options.roles.subList(0, options.roles.size() - 1)) {
            Link link = process.openLink(
                    role.kind(), role.index(), role.replica(), RoleProcess.CONTROL_CHANNEL, Link.SMALL_BUFFER_BYTES);
            link.startReader("read", (type, frame) -> addReply(role, type, frame));
            links.add(link);
        }
    }

    void runPhases() throws Exception {
        long startNs = System.nanoTime();
        for (int index = 0; index < links.size(); index++) {
            takeReply(Link.Type.READY, options.startTimeoutSeconds);
        }
        System.out.printf(
                "RUN %s groups=%d shards=%d shard_replicas=%d rows=%d digest=%s start_s=%.1f%n",
                options.name,
                options.groupCount,
                options.shardCount,
                options.shardReplicaCount,
                options.rowCount,
                options.digestKind,
                (System.nanoTime() - startNs) / 1e9);
        for (Options.Phase phase : options.phases) {
            runPhase(phase);
        }
        sendToAll(Options.Kind.GATEWAY, Link.Type.SET_LOAD, 0, Options.Mode.PLAIN.ordinal(), options.sendIntervalNs);
        Thread.sleep(200);
        verifyCuts();
    }

    private void runPhase(Options.Phase phase) throws Exception {
        boolean isClosedLoop = phase.rate().equals("MAX");
        links.get(options.getRole(Options.Kind.ROOT, 0, 0).id())
                .sendLongs(Link.Type.SET_INTERVAL, phase.rootIntervalNs());
        long offeredRate = 0;
        for (int group = 0; group < options.groupCount; group++) {
            long rate = isClosedLoop
                    ? -1
                    : (long)
                            (phase.rate().endsWith("%")
                                    ? closedLoopRates[group]
                                            * Double.parseDouble(phase.rate().replace("%", ""))
                                            / 100
                                    : Double.parseDouble(phase.rate()) / options.groupCount);
            offeredRate += Math.max(0, rate);
            links.get(options.getRole(Options.Kind.GATEWAY, group, 0).id())
                    .sendLongs(Link.Type.SET_LOAD, rate, phase.mode().ordinal(), phase.sendIntervalNs());
        }
        sampleResources();
        Thread.sleep(isClosedLoop ? 2L * options.settleMs : options.settleMs);
        sampleLatency();
        int firstCut = cuts.size();
        if (phase.cutKind() == null) {
            Thread.sleep((long) (phase.length() * 1000));
        }
        for (int index = 0; phase.cutKind() != null && index < phase.length(); index++) {
            createCut(phase.cutKind());
            Thread.sleep(options.cutPauseMs);
        }
        List<Reply> latencies = sampleLatency();
        List<Reply> resources = sampleResources();
        printLatency(phase, offeredRate, latencies, isClosedLoop);
        if (phase.cutKind() != null) {
            printCuts(cuts.subList(firstCut, cuts.size()));
        } else if (phase.mode() != Options.Mode.NONE) {
            System.out.printf("  closing cut %.1f ms%n", createCut(Options.CutKind.DIGEST).verifiedMs);
        }
        resources.sort((first, second) -> first.role.id() - second.role.id());
        resources.forEach(reply ->
                System.out.println("    " + reply.role.getName() + " host=" + reply.role.hostIndex() + reply.text));
        if (isClosedLoop) {
            sendToAll(Options.Kind.GATEWAY, Link.Type.SET_LOAD, 0, phase.mode().ordinal(), options.sendIntervalNs);
            Thread.sleep(options.settleMs);
        }
    }

    private void printLatency(Options.Phase phase, long offeredRate, List<Reply> latencies, boolean isClosedLoop) {
        double[] rates = new double[options.groupCount];
        double[] medians = new double[options.groupCount];
        double[] tails = new double[options.groupCount];
        long[] sum = null;
        for (Reply reply : latencies) {
            long[] counts = Arrays.copyOfRange(reply.values, 1, reply.values.length);
            rates[reply.role.index()] = Arrays.stream(counts).sum() * 1e9 / reply.values[0];
            medians[reply.role.index()] = Histogram.getPercentileMs(counts, 50);
            tails[reply.role.index()] = Histogram.getPercentileMs(counts, 99);
            sum = sum == null ? counts : RowTable.addVectors(sum, counts);
        }
        if (isClosedLoop) {
            System.arraycopy(rates, 0, closedLoopRates, 0, rates.length);
        }
        System.out.printf(
                "PHASE %s offered=%.3f acknowledged=%.3f p50=%.2f p99=%.2f max=%.1f group_rates=%s group_p50=%s group_p99=%s%n",
                phase.text(),
                offeredRate / 1e6,
                Arrays.stream(rates).sum() / 1e6,
                Histogram.getPercentileMs(sum, 50),
                Histogram.getPercentileMs(sum, 99),
                Histogram.getPercentileMs(sum, 100),
                formatValues(Arrays.stream(rates).map(rate -> rate / 1e6).toArray()),
                formatValues(medians),
                formatValues(tails));
    }

    private void printCuts(List<Cut> phaseCuts) {
        double[] times = phaseCuts.stream().mapToDouble(Cut::verifiedMs).toArray();
        System.out.printf(
                "  CUTS median=%.1f slowest=%.1f ordered_median=%.1f received_median=%.1f mb=%.1f all=%s%n",
                getMedian(times),
                Arrays.stream(times).max().orElseThrow(),
                getMedian(phaseCuts.stream().mapToDouble(Cut::orderedMs).toArray()),
                getMedian(phaseCuts.stream().mapToDouble(Cut::receivedMs).toArray()),
                phaseCuts.get(0).totals[3] / 1e6,
                formatValues(times));
    }

    private static double getMedian(double[] values) {
        double[] sorted = Arrays.stream(values).sorted().toArray();
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    private static String formatValues(double[] values) {
        return String.join(
                ",",
                Arrays.stream(values)
                        .mapToObj(value -> String.format("%.2f", value))
                        .toList());
    }

    private Cut createCut(Options.CutKind kind) throws InterruptedException {
        Link root = links.get(options.getRole(Options.Kind.ROOT, 0, 0).id());
        long startNs = System.nanoTime();
        root.sendLongs(Link.Type.CREATE_CUT, cuts.size() + 1, kind.ordinal());
        Reply ordered = takeReply(Link.Type.CUT_ORDERED, REPLY_TIMEOUT_SECONDS);
        long receivedNs = takeReplies(Link.Type.CUT_RECEIVED, options.shardCount).stream()
                .mapToLong(Reply::receivedNs)
                .max()
                .orElseThrow();
        long verifiedNs = takeReplies(Link.Type.CUT_VERIFIED, options.shardCount).stream()
                .mapToLong(Reply::receivedNs)
                .max()
                .orElseThrow();
        Cut cut = new Cut(
                ordered.values[1],
                sumReplies(Link.Type.CUT_TOTALS, options.shardCount),
                (ordered.receivedNs - startNs) / 1e6,
                (receivedNs - startNs) / 1e6,
                (verifiedNs - startNs) / 1e6);
        cuts.add(cut);
        return cut;
    }

    /** Each cut must hold exactly the acknowledged fills at or below its position, and the positions must be dense. */
    private void verifyCuts() throws InterruptedException {
        sendToAll(Options.Kind.GATEWAY, Link.Type.GET_TOTALS);
        takeReplies(Link.Type.TOTALS, options.groupCount);
        if (options.phases.get(options.phases.size() - 1).mode() == Options.Mode.NONE) {
            throw new IllegalArgumentException("the last phase has mode none; the final cut requires the root");
        }
        createCut(Options.CutKind.DIGEST);
        sendToAll(
                Options.Kind.GATEWAY,
                Link.Type.GET_TOTALS,
                cuts.stream().mapToLong(Cut::position).toArray());
        long[] expected = sumReplies(Link.Type.TOTALS, options.groupCount);
        for (int index = 0; index < cuts.size(); index++) {
            Cut cut = cuts.get(index);
            long[] actual = {cut.totals[0], cut.totals[1], cut.totals[2], cut.position};
            long[] acknowledged = Arrays.copyOfRange(expected, 4 * index, 4 * index + 4);
            if (!Arrays.equals(actual, acknowledged)) {
                throw new IllegalStateException("cut " + (index + 1) + " has totals " + Arrays.toString(actual)
                        + "; expected " + Arrays.toString(acknowledged));
            }
        }
        sendToAll(Options.Kind.CONSUMER, Link.Type.SCAN_ROWS);
        takeReplies(Link.Type.SCANNED, options.shardCount);
        System.out.printf(
                "VERIFIED %s cuts=%d fills=%d%n", options.name, cuts.size(), cuts.get(cuts.size() - 1).position);
    }

    private List<Reply> sampleLatency() throws InterruptedException {
        sendToAll(Options.Kind.GATEWAY, Link.Type.GET_LATENCY);
        return takeReplies(Link.Type.LATENCY, options.groupCount);
    }

    private List<Reply> sampleResources() throws InterruptedException {
        links.forEach(link -> link.sendLongs(Link.Type.GET_RESOURCES));
        return takeReplies(Link.Type.RESOURCES, links.size());
    }

    private void sendToAll(Options.Kind kind, Link.Type type, long... values) {
        options.roles.stream()
                .filter(role -> role.kind() == kind)
                .forEach(role -> links.get(role.id()).sendLongs(type, values));
    }

    private void addReply(Options.Role role, Link.Type type, ByteBuffer frame) {
        long nowNs = System.nanoTime();
        String text = type == Link.Type.RESOURCES
                ? StandardCharsets.UTF_8.decode(frame).toString()
                : null;
        replies.get(type).add(new Reply(role, nowNs, Link.readLongs(frame), text));
    }

    private long[] sumReplies(Link.Type type, int count) throws InterruptedException {
        return takeReplies(type, count).stream()
                .map(Reply::values)
                .reduce(RowTable::addVectors)
                .orElseThrow();
    }

    private List<Reply> takeReplies(Link.Type type, int count) throws InterruptedException {
        List<Reply> result = new ArrayList<>();
        while (result.size() < count) {
            result.add(takeReply(type, REPLY_TIMEOUT_SECONDS));
        }
        return result;
    }

    private Reply takeReply(Link.Type type, int timeoutSeconds) throws InterruptedException {
        Reply reply = replies.get(type).poll(timeoutSeconds, TimeUnit.SECONDS);
        if (reply == null) {
            throw new IllegalStateException("no " + type + " frame within " + timeoutSeconds + " s");
        }
        return reply;
    }
}
