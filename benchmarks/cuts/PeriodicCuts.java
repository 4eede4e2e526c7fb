import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Times cuts from request to verified delivery, on a cluster that another process loads. Arguments: CONFIG
 * INTERVAL_MS COUNT DESIGN..., where a design is download, format-2, live-book, live-book-2, snapshot or raw=HOST:PORT,HOST:PORT. Designs alternate
 * within each interval. The system property warmUpCuts is the number of unmeasured cuts, after which the process
 * killPid, if set, is killed.
 */
final class PeriodicCuts {
    /** One way to obtain a cut. */
    interface Design {
        /** Returns once the cut is verified. Closing the result is not timed. */
        AutoCloseable takeCut() throws Exception;
    }

    interface DesignFactory {
        Design createDesign(String name, RuthvenClient client) throws IOException;
    }

    public static void main(String[] arguments) throws Exception {
        compareDesigns(arguments, PeriodicCuts::createDesign);
    }

    static void compareDesigns(String[] arguments, DesignFactory factory) throws Exception {
        // The threads of the clients would keep the JVM alive.
        Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        List<String> names = List.of(arguments).subList(3, arguments.length);
        long stepNs = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(arguments[1])) / names.size();
        int cutCount = Integer.parseInt(arguments[2]);
        List<Design> designs = new ArrayList<>();
        for (String name : names) {
            designs.add(factory.createDesign(name, openClient(arguments[0])));
        }
        measureCuts(designs, Integer.getInteger("warmUpCuts", 20), TimeUnit.MILLISECONDS.toNanos(250));
        if (Long.getLong("killPid") != null) {
            ProcessHandle.of(Long.getLong("killPid")).orElseThrow().destroyForcibly();
        }
        long startBytes = countReadBytes();
        double[][] durationsMs = measureCuts(designs, cutCount, stepNs);
        for (int index = 0; index < names.size(); index++) {
            printDurations(names.get(index).split("=")[0], durationsMs[index]);
        }
        System.out.printf(
                "all designs: %.1f MB received per interval%n", (countReadBytes() - startBytes) / 1e6 / cutCount);
        System.exit(0);
    }

    static Design createDesign(String name, RuthvenClient client) throws IOException {
        var cuts = client.getCutClient();
        if (name.equals("download")) {
            return () -> cuts.createCut(createRequestId(), "").join();
        }
        if (name.equals("format-2")) {
            return () -> cuts.createCut(createRequestId(), "", CutRoot.FORMAT_VERSION)
                    .join();
        }
        int formatVersion = name.equals("live-book-2") || name.equals("snapshot")
                ? CutRoot.FORMAT_VERSION
                : cuts.getDefaultFormatVersion();
        try (Cut first = cuts.createCut(createRequestId(), "", formatVersion).join()) {
            if (name.startsWith("raw=")) {
                return new RawStreams(name.split("=")[1].split(","), first.getFileLength());
            }
            if (!List.of("live-book", "live-book-2", "snapshot").contains(name)) {
                throw new IllegalArgumentException("unknown design " + name);
            }
            LiveBook book = client.getHistoryClient().startLiveBook(first);
            if (name.equals("snapshot")) {
                return () -> takeSnapshot(book);
            }
            return () -> {
                Cut cut = book.createCut(createRequestId(), "").join();
                if (book.getVerifiedPosition() != cut.getPosition()) {
                    System.out.println("the live book was behind and downloaded cut " + cut.getPosition());
                }
                return cut;
            };
        }
    }

    private static AutoCloseable takeSnapshot(LiveBook book) {
        BookSnapshot snapshot = book.createSnapshot(createRequestId()).join();
        if (snapshot.isDownloaded()) {
            System.out.println("the live book was behind and downloaded cut " + snapshot.getPosition());
        }
        return () -> {
            snapshot.close();
            snapshot.getConfirmation().join();
        };
    }

    static RuthvenClient openClient(String configFile) throws IOException {
        return RuthvenClient.connect(ClusterConfig.load(Path.of(configFile)), ClientSettings.DEFAULT);
    }

    static String createRequestId() {
        return UUID.randomUUID().toString();
    }

    static void printDurations(String name, double[] durationsMs) {
        double[] sorted = Arrays.stream(durationsMs).sorted().toArray();
        System.out.printf(
                "%s: median %.1f ms, slowest %.1f ms, all %s%n",
                name,
                sorted[sorted.length / 2],
                sorted[sorted.length - 1],
                Arrays.stream(durationsMs).mapToObj("%.1f"::formatted).toList());
    }

    private static double[][] measureCuts(List<Design> designs, int cutCount, long stepNs) throws Exception {
        double[][] durationsMs = new double[designs.size()][cutCount];
        long dueNs = System.nanoTime();
        for (int cutIndex = 0; cutIndex < cutCount; cutIndex++) {
            for (int index = 0; index < designs.size(); index++) {
                dueNs += stepNs;
                TimeUnit.NANOSECONDS.sleep(dueNs - System.nanoTime());
                long startNs = System.nanoTime();
                try (AutoCloseable cut = designs.get(index).takeCut()) {
                    durationsMs[index][cutIndex] = (System.nanoTime() - startNs) / 1e6;
                }
            }
        }
        return durationsMs;
    }

    static long countReadBytes() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(0).split(" ")[1]);
    }
}
