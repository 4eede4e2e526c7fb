package io.ruthven.fix;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quickfix.FileUtil;
import quickfix.MessageUtils;
import quickfix.SessionID;

/**
 * Finds a session's directories in a {@code FileStorePath}, which several sessions may share. Each is named {@code
 * SESSION.KIND}. Releases 0.1.0 and 0.2.0 named all but the backlog {@code KIND-SOURCE}.
 */
record StoreLayout(GatewaySettings settings) {
    static final String UNBOOKED = "unbooked";
    static final String PENDING = "pending";
    static final String GAPS = "gaps";
    static final String BACKLOG = "backlog";

    private static final List<Function<SessionID, String>> OPTIONAL_ID_PARTS = List.of(
            SessionID::getSenderSubID,
            SessionID::getSenderLocationID,
            SessionID::getTargetSubID,
            SessionID::getTargetLocationID);

    /** Refuses a new session beside another one's entries, which a change of the CompIDs would otherwise hide. */
    void checkNewSession() throws IOException {
        if (SessionStateFile.exists(settings)) {
            return;
        }
        for (String kind : List.of(UNBOOKED, PENDING, GAPS, BACKLOG)) {
            for (Path directory : listOtherSessionsPaths(kind)) {
                if (Files.isDirectory(directory)
                        && !new ReportFiles(directory).listFiles().isEmpty()) {
                    throw settings.createError(
                            "session " + settings.sessionId + " is new in its store, and " + directory
                                    + " has entries of another session; replay or dismiss them with that session's"
                                    + " BeginString and CompIDs, or choose another FileStorePath");
                }
            }
        }
    }

    /** Moves the session's entries out of the directories of every source. A crash can only repeat an entry. */
    ReportFiles openDirectory(String kind) throws IOException {
        ReportFiles files = new ReportFiles(settings.getSessionPath(kind));
        List<String> otherSessions = listOtherSessions();
        for (Path directory : listPaths(kind + "-\\d+")) {
            boolean isDefaultOwner = otherSessions.isEmpty() || directory.equals(getSourcePath(kind));
            Predicate<StoredReport> isOwn = entry -> belongsToSession(entry, isDefaultOwner, otherSessions);
            ReportFiles sourceFiles = new ReportFiles(directory);
            if (sourceFiles.readReports().stream().anyMatch(isOwn)) {
                sourceFiles.replaceReports(entries -> {
                    files.addReports(entries.stream().filter(isOwn).toList());
                    return entries.stream().filter(isOwn.negate()).toList();
                });
            }
        }
        return files;
    }

    /** Returns the directories of the session's source, which keep the reports with other CompIDs. */
    List<ReportFiles> openUnclaimedDirectories() throws IOException {
        List<ReportFiles> directories = new ArrayList<>();
        for (String kind : List.of(UNBOOKED, PENDING)) {
            if (Files.isDirectory(getSourcePath(kind))) {
                directories.add(new ReportFiles(getSourcePath(kind)));
            }
        }
        return directories;
    }

    /** {@code isDefaultOwner} decides for a gap or a damaged line, and among sessions that the header does not distinguish. */
    private boolean belongsToSession(StoredReport entry, boolean isDefaultOwner, List<String> otherSessions) {
        Map<Integer, String> fields = new HashMap<>();
        for (FieldCursor cursor = new FieldCursor(entry.message()); cursor.nextField(); ) {
            fields.putIfAbsent(cursor.tag, entry.message().substring(cursor.valueStart, cursor.valueEnd));
        }
        String sender = fields.get(Tags.SENDER_COMP_ID);
        String target = fields.get(Tags.TARGET_COMP_ID);
        if (sender == null || target == null) {
            return isDefaultOwner;
        }
        SessionID own = settings.sessionId;
        if (!sender.equals(own.getTargetCompID()) || !target.equals(own.getSenderCompID())) {
            return false;
        }
        if (otherSessions.stream().noneMatch(this::hasOwnCompIds)) {
            return true;
        }
        SessionID stated = MessageUtils.getReverseSessionID(entry.message());
        return isDefaultOwner
                && !otherSessions.contains(FileUtil.sessionIdFileName(stated))
                && OPTIONAL_ID_PARTS.stream()
                        .allMatch(part -> part.apply(own).isEmpty()
                                || part.apply(stated).isEmpty()
                                || part.apply(own).equals(part.apply(stated)));
    }

    /** A session's file name appends its SubIDs and LocationIDs with an underscore, and its qualifier with a hyphen. */
    private boolean hasOwnCompIds(String sessionName) {
        return sessionName.matches(Stream.of(settings.sessionId.getSenderCompID(), settings.sessionId.getTargetCompID())
                .map(compId -> "-" + Pattern.quote(compId.replaceAll("[^a-zA-Z0-9.-]", "_")) + "(_.*)?")
                .collect(Collectors.joining("", "[^-]*", "(-.*)?")));
    }

    private List<String> listOtherSessions() throws IOException {
        List<String> names = new ArrayList<>();
        for (String suffix : List.of("state", "targetseqnums")) {
            for (Path path : listOtherSessionsPaths(suffix)) {
                String fileName = String.valueOf(path.getFileName());
                names.add(fileName.substring(0, fileName.lastIndexOf('.')));
            }
        }
        return names;
    }

    private Path getSourcePath(String kind) {
        return settings.storeDirectory.resolve(kind + "-" + settings.source);
    }

    private List<Path> listOtherSessionsPaths(String suffix) throws IOException {
        return listPaths("FIX.*\\." + suffix).stream()
                .filter(path -> !path.equals(settings.getSessionPath(suffix)))
                .toList();
    }

    private List<Path> listPaths(String namePattern) throws IOException {
        if (!Files.isDirectory(settings.storeDirectory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.list(settings.storeDirectory)) {
            return paths.filter(path -> String.valueOf(path.getFileName()).matches(namePattern))
                    .sorted()
                    .toList();
        }
    }
}
