package io.ruthven.fix;

import io.ruthven.client.file.OutputFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Durably keeps the reports that could not be booked. Each batch is one properties file that maps messages to reasons.
 * A gateway only creates files and a replay only shrinks or deletes them, so both can run at once.
 */
public final class UnbookedStore {
    private static final String SUFFIX = ".properties";

    private final GatewaySettings settings;
    private final Path directory;

    public UnbookedStore(GatewaySettings settings) throws IOException {
        this.settings = settings;
        this.directory = OutputFile.createDirectories(settings.storeDirectory.resolve("unbooked-" + settings.source));
    }

    /** Passes each kept message and its reason to {@code consumer}, older batches first. */
    public void readReports(BiConsumer<String, String> consumer) throws IOException {
        for (Path file : listFiles()) {
            readFile(file).forEach(consumer);
        }
    }

    /** Submits every kept report again with the current mapping, and removes those that are now booked. */
    public ReportCounts replayReports(Cluster cluster) throws IOException {
        ReportBooker booker = new ReportBooker(settings, cluster);
        booker.disableRetries();
        for (Path file : listFiles()) {
            readFile(file).keySet().forEach(booker::addReport);
            Map<String, String> remaining = booker.bookBatch();
            if (remaining.isEmpty()) {
                Files.deleteIfExists(file);
            } else {
                writeFile(file, remaining);
            }
        }
        return booker.getCounts();
    }

    void addReports(Map<String, String> reasonsByMessage) throws IOException {
        writeFile(directory.resolve(System.currentTimeMillis() + "-" + UUID.randomUUID() + SUFFIX), reasonsByMessage);
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    private static Map<String, String> readFile(Path file) throws IOException {
        Properties properties = new Properties();
        try (InputStream input = Files.newInputStream(file)) {
            properties.load(input);
        }
        Map<String, String> reasonsByMessage = new TreeMap<>();
        properties.forEach((message, reason) -> reasonsByMessage.put((String) message, (String) reason));
        return reasonsByMessage;
    }

    private static void writeFile(Path file, Map<String, String> reasonsByMessage) throws IOException {
        Properties properties = new Properties();
        properties.putAll(reasonsByMessage);
        OutputFile.writeFile(file, output -> properties.store(output, "Unbooked FIX reports"));
    }
}
