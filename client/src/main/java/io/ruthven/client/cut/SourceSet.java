package io.ruthven.client.cut;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The servers that can send the root or one piece, and which of them a download has asked. Not thread-safe. */
final class SourceSet {
    private final List<Integer> rankedIds;

    /** In the order in which to ask them: by rank, except that a server which has had its turn goes last. */
    private final List<Integer> serverIds;

    private final Set<Integer> activeIds = new HashSet<>();

    /** The servers that have failed in this round, and are not asked until the next. */
    private final Set<Integer> droppedIds = new HashSet<>();

    private final Map<Integer, Failure> lastFailures = new TreeMap<>();
    private int targetCount;

    /** {@code serverIds} is in order of preference, and {@code targetCount} servers are used at once. */
    SourceSet(List<Integer> serverIds, int targetCount) {
        rankedIds = serverIds;
        this.serverIds = new ArrayList<>(serverIds);
        this.targetCount = targetCount;
    }

    int getServerCount() {
        return serverIds.size();
    }

    int getRank(int serverId) {
        return rankedIds.indexOf(serverId);
    }

    boolean isActive(int serverId) {
        return activeIds.contains(serverId);
    }

    boolean hasActiveServer() {
        return !activeIds.isEmpty();
    }

    /** Returns the servers that the caller must ask now, in order to reach the target count. */
    List<Integer> activateServers() {
        List<Integer> activatedIds = new ArrayList<>();
        for (int serverId : serverIds) {
            if (activeIds.size() < targetCount && !droppedIds.contains(serverId) && activeIds.add(serverId)) {
                activatedIds.add(serverId);
            }
        }
        return activatedIds;
    }

    void dropServer(int serverId, Failure failure) {
        lastFailures.put(serverId, failure);
        droppedIds.add(serverId);
        deactivateServer(serverId);
    }

    /** Uses one server at a time from now on, starting with one that is not active, if there is any. */
    void restrictToNextServer() {
        targetCount = 1;
        deactivateServers(serverId -> true);
    }

    /** Allows one more server, and lets the dropped ones and the active ones that are overdue be asked again. */
    void startRound(Predicate<Integer> isOverdue) {
        targetCount++;
        readmitDroppedServers();
        deactivateServers(isOverdue);
    }

    void readmitDroppedServers() {
        droppedIds.clear();
    }

    /** Returns the code with which the servers refuse for good, if they do. */
    @Nullable
    ErrorCode findRefusal() {
        List<ErrorCode> codes = lastFailures.values().stream()
                .map(Failure::code)
                // A missing part is not permanent, because a damaged layout may have overstated the part count.
                .filter(code -> !code.isRetryable() && code != ErrorCode.NOT_FOUND)
                .toList();
        if (codes.stream().filter(ErrorCode.HISTORY_CONFLICT::equals).count() > serverIds.size() / 2) {
            return ErrorCode.HISTORY_CONFLICT;
        }
        return codes.size() == serverIds.size() && !codes.isEmpty() ? codes.get(0) : null;
    }

    /** Returns each server's last failure, after a semicolon. */
    String describeFailures() {
        StringBuilder text = new StringBuilder();
        lastFailures.values().forEach(failure -> text.append("; ").append(failure.message()));
        return text.toString();
    }

    private void deactivateServers(Predicate<Integer> filter) {
        serverIds.stream().filter(activeIds::contains).filter(filter).toList().forEach(this::deactivateServer);
    }

    private void deactivateServer(int serverId) {
        activeIds.remove(serverId);
        serverIds.remove(Integer.valueOf(serverId));
        serverIds.add(serverId);
    }
}
