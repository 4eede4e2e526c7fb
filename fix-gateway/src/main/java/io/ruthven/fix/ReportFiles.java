package io.ruthven.fix;

import io.ruthven.client.file.OutputFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A directory of immutable, synced files, one per batch of reports, which several processes may use at once. A file is
 * named {@code TIME-UUID.COUNT.reports}. Each line has a checksum, then the URL-encoded reason and message.
 */
final class ReportFiles {
    private static final String SUFFIX = ".reports";

    /** Release 0.1.0 mapped messages to reasons. Only their own CheckSum (10) protects those messages. */
    private static final String PROPERTIES_SUFFIX = ".properties";

    private final Path directory;

    ReportFiles(Path directory) throws IOException {
        this.directory = OutputFile.createDirectories(directory);
    }

    void addReports(List<StoredReport> reports) {
        if (!reports.isEmpty()) {
            createFile(reports);
        }
    }

    Path createFile(List<StoredReport> reports) {
        Path file =
                directory.resolve(System.currentTimeMillis() + "-" + UUID.randomUUID() + "." + reports.size() + SUFFIX);
        try {
            OutputFile.writeFile(file, output -> {
                for (StoredReport report : reports) {
                    output.write(formatLine(report).getBytes(StandardCharsets.ISO_8859_1));
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file;
    }

    /** Returns the files, oldest first. */
    List<Path> listFiles() {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX) || isPropertiesFile(file))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<StoredReport> readReports() {
        return listFiles().stream().flatMap(file -> readFile(file).stream()).toList();
    }

    long countReports() {
        return listFiles().stream()
                .mapToLong(file -> isPropertiesFile(file) ? readFile(file).size() : parseCount(file))
                .sum();
    }

    /** Replaces the reports of each file with those that {@code change} returns for them. */
    void replaceReports(UnaryOperator<List<StoredReport>> change) {
        for (Path file : listFiles()) {
            List<StoredReport> reports = readFile(file);
            List<StoredReport> remaining = change.apply(reports);
            if (!remaining.equals(reports)) {
                addReports(remaining);
                deleteFile(file);
            }
        }
    }

    /** Returns damaged and missing lines as entries that are not valid FIX, which stay visible and are never booked. */
    static List<StoredReport> readFile(Path file) {
        List<StoredReport> reports = new ArrayList<>();
        try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
            if (isPropertiesFile(file)) {
                Properties properties = new Properties();
                properties.load(reader);
                new TreeMap<>(properties)
                        .forEach((message, reason) -> reports.add(new StoredReport((String) message, (String) reason)));
                return reports;
            }
            reader.lines().map(ReportFiles::parseLine).forEach(reports::add);
        } catch (NoSuchFileException e) {
            // Another process has replaced the file since it was listed.
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (reports.size() < parseCount(file)) {
            reports.add(new StoredReport(
                    file + " had only " + reports.size() + " lines", "damaged: the file is truncated"));
        }
        return reports;
    }

    /** Does not sync, because a file that returns after a power loss only causes duplicates. */
    static void deleteFile(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String formatLine(StoredReport report) {
        return new ChecksummedLine(
                                URLEncoder.encode(report.reason(), StandardCharsets.UTF_8),
                                URLEncoder.encode(report.message(), StandardCharsets.UTF_8))
                        .toText()
                + "\n";
    }

    private static StoredReport parseLine(String text) {
        ChecksummedLine line = ChecksummedLine.parse(text);
        if (line == null) {
            return new StoredReport("damaged line: " + text, "damaged: the line does not match its checksum");
        }
        return new StoredReport(
                URLDecoder.decode(line.value(), StandardCharsets.UTF_8),
                URLDecoder.decode(line.key(), StandardCharsets.UTF_8));
    }

    private static boolean isPropertiesFile(Path file) {
        return file.toString().endsWith(PROPERTIES_SUFFIX);
    }

    private static int parseCount(Path file) {
        String name = file.toString();
        int end = name.length() - SUFFIX.length();
        return Integer.parseInt(name, name.lastIndexOf('.', end - 1) + 1, end, 10);
    }
}
