package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ConfigFileCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.VoterRegistration;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.consensus.Membership;
import io.ruthven.protocol.ClusterIds;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** {@code ruthven takeover}. It edits the configuration last, so an interrupted run can be repeated. */
@Command(
        name = "takeover",
        description = {
            "After the loss of all voters, make the running learners of a site the voters of a new cluster.",
            "First make sure that no gateway can reach the old voters. Fills that had not reached the site are lost until they are resent."
        })
public final class TakeoverCommand extends ConfigFileCommand {
    @Option(names = "--site", required = true, paramLabel = "NAME", description = "A site with 3 to 6 learners.")
    private String site;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "The longest wait for one step (default: 2m).")
    private Duration timeout = Duration.ofMinutes(2);

    @Override
    protected ExitStatus runCommand() throws IOException {
        ClusterConfig config = ClusterConfig.load(configFile);
        if (config.getLearners().stream().noneMatch(learner -> learner.site().equals(site))
                && config.getReplicaIds().stream()
                        .allMatch(id -> config.getSite(id).equals(site))) {
            return repeatResult(config);
        }
        List<ReplicaAddress> voters = listSiteLearners(config);
        List<Integer> voterIds = voters.stream().map(ReplicaAddress::id).toList();
        UUID clusterId;
        long knownPosition;
        try (ReplicaProbe probe = new ReplicaProbe(config)) {
            List<ReplicaProbe.Answer> learners = probe.requireAnswers(voterIds);
            requireLostVoters(probe, learners, config, voterIds);
            clusterId = selectClusterId(learners, voterIds);
            knownPosition = learners.stream()
                    .mapToLong(learner -> learner.status().appliedPosition())
                    .max()
                    .orElseThrow();
            for (int id : voterIds) {
                VoterRegistration.grantVoterRole(configFile, id);
            }
            voterIds.forEach(id -> repeatRequest(probe, id, new Request.TakeOver(clusterId, voterIds, true)));
            voterIds.forEach(id -> repeatRequest(probe, id, new Request.TakeOver(clusterId, voterIds, false)));
        }
        LedgerSummary summary = readSummary(voters, clusterId);
        if (summary.position() < knownPosition) {
            throw new CommandFailedException(
                    "the new cluster is at position " + summary.position() + ", but a learner had applied position "
                            + knownPosition + "; a disk was lost during the takeover");
        }
        printInstructions(config, clusterId);
        JsonObject result = describeTakeover(clusterId, voterIds, summary);
        printResult(result);
        result.writeFile(getResultFile());
        VoterRegistration.recordTakeover(configFile, voters, clusterId);
        return ExitStatus.SUCCESS;
    }

    /** The cluster cannot tell the result again, because later fills change it. */
    private ExitStatus repeatResult(ClusterConfig config) throws IOException {
        String finding = "site " + site + " already has all voters, " + config.getReplicaIds() + ", and no learner";
        Map<?, ?> result = Files.exists(getResultFile())
                ? JsonMapper.shared().readValue(Files.readAllBytes(getResultFile()), Map.class)
                : Map.of();
        if (!config.getReplicaIds().equals(result.get("voters"))) {
            throw new UsageException(finding + "; --site must name the site of the learners that take over");
        }
        printMessage(finding + "; nothing was changed, and this is the result of its takeover");
        printInstructions(config, UUID.fromString(String.valueOf(result.get("cluster_id"))));
        printResult(convertObject(result));
        return ExitStatus.SUCCESS;
    }

    private Path getResultFile() {
        return configFile.resolveSibling("takeover-result.json");
    }

    private static JsonObject convertObject(Map<?, ?> fields) {
        JsonObject object = new JsonObject();
        fields.forEach((name, value) -> object.put(
                name.toString(),
                value instanceof List<?> elements
                        ? elements.stream()
                                .map(element -> element instanceof Map<?, ?> nested ? convertObject(nested) : element)
                                .toList()
                        : value));
        return object;
    }

    private List<ReplicaAddress> listSiteLearners(ClusterConfig config) {
        if (!config.getShards().isEmpty()) {
            throw new CommandFailedException("a sharded cluster does not support takeover; restore a backup");
        }
        Path registryFile = config.getCredentialsDirectory().getRegistryFile();
        if (!Files.exists(registryFile)) {
            throw new UsageException(
                    registryFile + " does not exist; run this command where the credentials are administered");
        }
        List<ReplicaAddress> learners = config.getLearners().stream()
                .filter(learner -> learner.site().equals(site))
                .map(learner -> learner.replica().withSite(site))
                .toList();
        if (learners.size() < Membership.MIN_VOTER_COUNT || learners.size() > Membership.MAX_VOTER_COUNT) {
            throw new UsageException(
                    configFile + " has " + learners.size() + " learners in --site " + site + "; expected "
                            + Membership.MIN_VOTER_COUNT + " to " + Membership.MAX_VOTER_COUNT
                            + ". Learners that are added now may have empty disks; see docs/takeover.md");
        }
        return learners;
    }

    /** Also asks the voters that only the learners know of, as after the promotion of a standby. */
    private static void requireLostVoters(
            ReplicaProbe probe, List<ReplicaProbe.Answer> learners, ClusterConfig config, List<Integer> newVoterIds) {
        List<Integer> runningIds = probe.listRunningIds(Stream.concat(
                        config.getReplicaIds().stream(),
                        learners.stream().flatMap(learner -> learner.voterIds().stream()))
                .filter(id -> !newVoterIds.contains(id) && config.hasAddress(id))
                .distinct()
                .toList());
        if (!runningIds.isEmpty()) {
            throw new CommandFailedException(
                    "the voters " + runningIds
                            + " still run, and may hold fills that the learners lack. Try the remedies of 'ruthven status', or else stop them");
        }
    }

    /** Reuses the ID of an interrupted run. */
    private UUID selectClusterId(List<ReplicaProbe.Answer> learners, List<Integer> voterIds) {
        List<UUID> oldIds = listClusterIds(learners, voterIds, false);
        List<UUID> newIds = listClusterIds(learners, voterIds, true);
        if (oldIds.size() > 1 || newIds.size() > 1) {
            throw new CommandFailedException("the learners of site " + site + " belong to different clusters, "
                    + (oldIds.size() > 1 ? oldIds : newIds) + "; empty the disks of those that are obsolete");
        }
        if (oldIds.isEmpty() && newIds.isEmpty()) {
            throw new CommandFailedException("every learner of site " + site + " has an empty disk; restore a backup");
        }
        return newIds.isEmpty() ? ClusterIds.inheritLineage(UUID.randomUUID(), oldIds.get(0)) : newIds.get(0);
    }

    private static List<UUID> listClusterIds(
            List<ReplicaProbe.Answer> learners, List<Integer> voterIds, boolean isConverted) {
        return learners.stream()
                .filter(learner -> learner.voterIds().equals(voterIds) == isConverted)
                .map(learner -> learner.status().clusterId())
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private void repeatRequest(ReplicaProbe probe, int replicaId, Request request) {
        Optional<RequestFailedException> failure = probe.sendRequest(replicaId, request);
        if (isRetryable(failure)) {
            printMessage("waiting, because " + failure.orElseThrow().getMessage());
            failure =
                    Polling.pollUntil(timeout, last -> !isRetryable(last), () -> probe.sendRequest(replicaId, request));
        }
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    private static boolean isRetryable(Optional<RequestFailedException> failure) {
        return failure.filter(cause -> cause.getCode().isRetryable()).isPresent();
    }

    /** The configuration is still the old one, so the client reads a draft of the new one. */
    private LedgerSummary readSummary(List<ReplicaAddress> voters, UUID clusterId) throws IOException {
        printMessage("waiting for the new voters to elect the one with the longest log");
        Path draftFile = configFile.resolveSibling(configFile.getFileName() + ".takeover");
        Files.writeString(draftFile, VoterRegistration.formatTakeover(configFile, voters, clusterId));
        try (RuthvenClient client =
                RuthvenClient.connect(ClusterConfig.load(draftFile), ClientSettings.DEFAULT.withTimeout(timeout))) {
            client.awaitLeader().join();
            return client.getSummary().join().value();
        } finally {
            Files.delete(draftFile);
        }
    }

    private void printInstructions(ClusterConfig config, UUID clusterId) {
        printMessage("1. Distribute the configuration, which revokes the old voters. Give each client its new"
                + " credentials/NAME.properties, and restart it.");
        printMessage(
                "2. Resend every source's bookings from the start of each open trade date, in their original order."
                        + " Repeats are duplicates. Also repeat any later load, marks or end of day.");
        printMessage("3. Cuts and changes that consumers received beyond this position are void."
                + " Learners of other sites need empty disks.");
        if (config.getServerSettings().containsKey("archive_directory")) {
            printMessage("4. Closed history is unavailable until you copy the old cluster's subdirectory of"
                    + " server.archive_directory to " + clusterId + ".");
        }
    }

    private static JsonObject describeTakeover(UUID clusterId, List<Integer> voterIds, LedgerSummary summary) {
        List<SourceStatistics> sources = summary.sources();
        return new JsonObject()
                .put("cluster_id", clusterId)
                .put("voters", voterIds)
                .put("position", summary.position())
                .put(
                        "may_be_lost_after",
                        sources.stream()
                                .map(SourceStatistics::lastTimestampMicros)
                                .max(Comparator.naturalOrder())
                                .map(EpochMicros::toInstant)
                                .orElse(null))
                .put(
                        "resend_from_trade_date",
                        sources.stream()
                                .map(SourceStatistics::tradeDate)
                                .min(Comparator.naturalOrder())
                                .orElse(null))
                .put(
                        "sources",
                        sources.stream()
                                .map(source -> new JsonObject()
                                        .put("trade_date", source.tradeDate())
                                        .put("source", source.source())
                                        .put("fill_count", source.fillCount())
                                        .put("last_position", source.lastPosition())
                                        .put("last_time", EpochMicros.toInstant(source.lastTimestampMicros())))
                                .toList());
    }
}
