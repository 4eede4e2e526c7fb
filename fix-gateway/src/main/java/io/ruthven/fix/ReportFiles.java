package io.ruthven.fix;

import io.ruthven.client.file.OutputFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A directory of immutable, synced files, one per batch of reports, which several processes may use at once. A file is
 * named {@code TIME-UUID.COUNT.reports}, where TIME increases even if the clock does not. Each line has a checksum, then
 * the URL-encoded reason and message.
 */
final class ReportFiles {
    private static final String SUFFIX = ".reports";

    /** Release 0.1.0 mapped messages to reasons. Only their own CheckSum (10) protects those messages. */
    private static final String PROPERTIES_SUFFIX = ".properties";

    private static final Pattern TIME_PREFIX = Pattern.compile("\\d{1,18}");

    /** A file lock excludes only other processes. */
    private static final Object PROCESS_LOCK = new Object();

    private final Path directory;
    private final AtomicLong lastFileTime;

    ReportFiles(Path directory) throws IOException {
        this.directory = OutputFile.createDirectories(directory);
        lastFileTime = new AtomicLong(
                listFiles().stream().mapToLong(ReportFiles::parseTime).max().orElse(0));
    }

    void addReports(List<StoredReport> reports) {
        if (!reports.isEmpty()) {
            createFile(reports);
        }
    }

    Path createFile(List<StoredReport> reports) {
        return createFile(reports, lastFileTime.updateAndGet(time -> Math.max(time + 1, System.currentTimeMillis())));
    }

    private Path createFile(List<StoredReport> reports, long time) {
        Path file = directory.resolve(time + "-" + UUID.randomUUID() + "." + reports.size() + SUFFIX);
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
        while (true) {
            List<Path> files = listFiles();
            List<StoredReport> reports =
                    files.stream().flatMap(file -> readFile(file).stream()).toList();
            // The replacement of a file that another process has deleted meanwhile may not have been listed.
            if (files.stream().noneMatch(file -> Files.notExists(file, LinkOption.NOFOLLOW_LINKS))) {
                return reports;
            }
        }
    }

    long countReports() {
        return listFiles().stream()
                .mapToLong(file -> isPropertiesFile(file) ? readFile(file).size() : parseCount(file))
                .sum();
    }

    /**
     * Replaces the reports of each file with those that {@code change} returns for them, and keeps their order. Excludes
     * other callers, which would restore the reports that this one removes.
     */
    void replaceReports(Function<List<StoredReport>, List<StoredReport>> change) {
        if (listFiles().isEmpty()) {
            return;
        }
        synchronized (PROCESS_LOCK) {
            try (FileChannel lockFile =
                    FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lockFile.lock();
                listFiles().forEach(file -> replaceFile(file, change));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void replaceFile(Path file, Function<List<StoredReport>, List<StoredReport>> change) {
        List<StoredReport> reports = readFile(file);
        List<StoredReport> remaining = change.apply(reports);
        if (!remaining.equals(reports)) {
            if (!remaining.isEmpty()) {
                createFile(remaining, parseTime(file));
            }
            deleteFile(file);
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

    /** Syncs the directory, because a dismissed report that returned after a power loss could be booked by a replay. */
    void deleteFile(Path file) {
        try {
            Files.deleteIfExists(file);
            OutputFile.syncPath(directory);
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

    private static long parseTime(Path file) {
        Matcher prefix = TIME_PREFIX.matcher(String.valueOf(file.getFileName()));
        return prefix.lookingAt() ? Long.parseLong(prefix.group()) : 0;
    }

    private static int parseCount(Path file) {
        String name = file.toString();
        int end = name.length() - SUFFIX.length();
        return Integer.parseInt(name, name.lastIndexOf('.', end - 1) + 1, end, 10);
    }
}
