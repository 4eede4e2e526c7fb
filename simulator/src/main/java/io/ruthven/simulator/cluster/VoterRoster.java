package io.ruthven.simulator.cluster;

import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.Membership;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Moves a cluster's replicas between its voters and learners as the log commits changes, and edits its configuration. */
public final class VoterRoster {
    /** What a replica logs when it appends a VOTERS entry. */
    private static final Pattern LIST_CHANGE = Pattern.compile("the voters are \\[(.*)] from index (\\d+)");

    private record AppendedList(long index, List<Integer> voterIds) {}

    private final List<SimulatedReplica> voters;
    private final List<SimulatedReplica> learners;
    private final Map<Integer, InetSocketAddress> voterAddresses;
    private final List<LearnerAddress> learnerAddresses;
    private final Map<Integer, String> voterSites = new TreeMap<>();
    private final List<AppendedList> appendedLists = new ArrayList<>();
    private long committedIndex;
    private List<Integer> removedIds = List.of();
    private boolean allowsChanges;

    /** All four are the cluster's own collections. */
    VoterRoster(
            List<SimulatedReplica> voters,
            List<SimulatedReplica> learners,
            Map<Integer, InetSocketAddress> voterAddresses,
            List<LearnerAddress> learnerAddresses) {
        this.voters = voters;
        this.learners = learners;
        this.voterAddresses = voterAddresses;
        this.learnerAddresses = learnerAddresses;
    }

    /** Gives the learners that are added later a voter's credential. Checks then assume that any of them may vote. */
    public void allowChanges() {
        allowsChanges = true;
    }

    public boolean allowsChanges() {
        return allowsChanges;
    }

    /** Returns the replicas whose disks a quorum may depend on. */
    public List<SimulatedReplica> listPossibleVoters() {
        return allowsChanges ? Stream.concat(voters.stream(), learners.stream()).toList() : voters;
    }

    /** Returns how many bad disks V8 tolerates at any time. */
    public int getToleratedDiskCount() {
        return allowsChanges ? 1 : voters.size() / 2;
    }

    public boolean isRemoved(SimulatedReplica replica) {
        return removedIds.contains(replica.getId());
    }

    /** Does what {@code voter add} does to the configuration, which a process reads at its start. */
    public void configureAsVoter(SimulatedReplica replica) {
        learnerAddresses.stream()
                .filter(learner -> learner.getId() == replica.getId())
                .forEach(learner ->
                        voterAddresses.put(learner.getId(), learner.replica().address()));
        learnerAddresses.removeIf(learner -> learner.getId() == replica.getId());
    }

    /** Takes effect in each process at its next start. */
    public void configureSite(SimulatedReplica replica, String site, int standbyAfterSeconds) {
        voterSites.put(replica.getId(), site);
        learnerAddresses.replaceAll(learner -> learner.getId() == replica.getId()
                ? new LearnerAddress(learner.replica(), site, standbyAfterSeconds)
                : learner);
    }

    /** V9: ends a removed voter for good, and deletes it from the configuration. */
    public void retireReplica(SimulatedReplica replica) {
        replica.retire();
        learners.remove(replica);
        voterAddresses.remove(replica.getId());
        learnerAddresses.removeIf(learner -> learner.getId() == replica.getId());
    }

    ClusterProperties createProperties(ShardTopology topology) {
        List<ReplicaAddress> configuredVoters = voterAddresses.entrySet().stream()
                .map(entry -> new ReplicaAddress(
                        entry.getKey(),
                        entry.getValue(),
                        null,
                        voterSites.getOrDefault(entry.getKey(), LearnerAddress.DEFAULT_SITE)))
                .toList();
        return new ClusterProperties(
                configuredVoters, List.copyOf(learnerAddresses), topology, false, null, "", "", Map.of());
    }

    static ClusterProperties replaceTopology(ClusterProperties properties, ShardTopology topology) {
        return new ClusterProperties(
                properties.replicas(), properties.learners(), topology, false, null, "", "", Map.of());
    }

    /** Returns the highest index that any replica has applied. */
    public long getCommittedIndex() {
        return committedIndex;
    }

    /** Returns whether {@code side} has a majority of a list that a leader has appended after {@code index}. */
    public boolean isMajorityOfLaterList(List<SimulatedReplica> side, long index) {
        return streamListsAfter(index).anyMatch(voterIds -> hasMajority(voterIds, side::contains));
    }

    /** Returns whether {@code condition} holds for a majority of the committed list, or of one that a leader counts already. */
    boolean hasQuorum(Predicate<SimulatedReplica> condition) {
        return hasMajority(voters.stream().map(SimulatedReplica::getId).toList(), condition)
                || streamListsAfter(committedIndex).anyMatch(voterIds -> hasMajority(voterIds, condition));
    }

    void onLeaderEvent(String description) {
        Matcher change = LIST_CHANGE.matcher(description);
        if (change.matches()) {
            appendedLists.add(new AppendedList(
                    Long.parseLong(change.group(2)),
                    Stream.of(change.group(1).split(", ")).map(Integer::valueOf).toList()));
        }
    }

    void onCommitted(LogEntry entry) {
        committedIndex = entry.index();
        if (entry.type() == EntryType.VOTERS) {
            adoptList(Membership.decodeEntry(entry));
        }
    }

    private Stream<List<Integer>> streamListsAfter(long index) {
        return appendedLists.stream().filter(list -> list.index > index).map(AppendedList::voterIds);
    }

    private boolean hasMajority(List<Integer> voterIds, Predicate<SimulatedReplica> condition) {
        int majority = voterIds.size() / 2 + 1;
        return Stream.concat(voters.stream(), learners.stream())
                        .filter(replica -> voterIds.contains(replica.getId()) && condition.test(replica))
                        .limit(majority)
                        .count()
                == majority;
    }

    /** A removed voter is a learner until it is retired. */
    private void adoptList(Membership membership) {
        List<SimulatedReplica> replicas = Stream.concat(voters.stream(), learners.stream())
                .sorted(Comparator.comparingInt(SimulatedReplica::getId))
                .toList();
        voters.clear();
        learners.clear();
        replicas.forEach(replica -> (membership.hasVoter(replica.getId()) ? voters : learners).add(replica));
        removedIds = membership.removedIds();
    }
}
