package io.ruthven.fix;

import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Releases 0.1.0 and 0.2.0 did not record their ID settings, so {@link IdentityGuard} cannot notice a change at the upgrade.
 * This class refuses a fill that such a release has probably received, but whose ID is not booked. One thread at a time uses it.
 */
final class UpgradeGuard {
    private static final String PROBLEM = "may be booked by the previous release under other ID settings";

    /** The key of the IDs of the reports that the previous release left unbooked. */
    private static final String UNBOOKED = "unbooked";

    private final Cluster cluster;
    private final boolean derivesTradeDates;

    /** Has the time of the source's last booking, in microseconds, for each trade date that was open at the upgrade. */
    private final PropertiesFile file;

    private final Map<String, String> lastTimesByDate;
    private final Set<String> exemptReportIds;

    /** The MultiLegReportingType and ExecID length of each report from before the upgrade whose ID is booked. */
    private final Set<String> verifiedTypes = new HashSet<>();

    UpgradeGuard(GatewaySettings settings, Cluster cluster) {
        this.cluster = cluster;
        derivesTradeDates = settings.tradeDateZone.isPresent();
        file = getFile(settings);
        lastTimesByDate = new HashMap<>(file.readEntries());
        exemptReportIds =
                Set.copyOf(List.of(lastTimesByDate.getOrDefault(UNBOOKED, "").split(",", -1)));
        lastTimesByDate.remove(UNBOOKED);
    }

    /** Runs when a store without recorded ID settings is opened. */
    static void recordUpgrade(GatewaySettings settings, Cluster cluster) {
        if (SessionStateFile.exists(settings)) {
            Map<String, String> entries = new HashMap<>();
            cluster.fetchStatistics(settings.source)
                    .forEach(statistics -> entries.put(
                            statistics.tradeDate().toString(), Long.toString(statistics.lastTimestampMicros())));
            try {
                entries.put(
                        UNBOOKED,
                        new GatewayStore(settings)
                                .listUnbooked().stream()
                                        .map(StoredReport::getId)
                                        .collect(Collectors.joining(",")));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            getFile(settings).writeEntries(entries);
        }
    }

    Optional<String> findRefusal(MappedReport report) {
        FillId id = report.getStatedBooking().id();
        String lastTime = findLastTime(id.tradeDate());
        if (lastTime == null || !(report.getStatedBooking() instanceof Fill)) {
            return Optional.empty();
        }
        FieldList wrapper = FieldList.parse(report.message());
        FieldList body = ReportMapper.unwrapMessage(wrapper);
        String reportType = body.findText(Tags.MULTI_LEG_REPORTING_TYPE) + ":"
                + body.findText(Tags.EXEC_ID).length();
        boolean precedesUpgrade = wasSentBefore(wrapper, Long.parseLong(lastTime));
        boolean isResend = Stream.of(wrapper, body)
                .anyMatch(fields -> fields.findText(Tags.POSS_RESEND).equals("Y"));
        boolean isVerified = verifiedTypes.contains(reportType) && body.hasTag(Tags.TRADE_DATE);
        if (!(precedesUpgrade || isResend) || isVerified || !Files.exists(file.path())) {
            return Optional.empty();
        }
        if (exemptReportIds.contains(new StoredReport(report.message(), "").getId())) {
            return Optional.empty();
        }
        if (!isBooked(report, id)) {
            return Optional.of(PROBLEM + "; dismiss it if it is, or if the settings are unchanged, delete "
                    + file.path() + " and replay");
        }
        if (precedesUpgrade) {
            verifiedTypes.add(reportType);
        }
        return Optional.empty();
    }

    /** Another RuthvenTradeDateZone moves a report to an adjacent date. */
    private @Nullable String findLastTime(LocalDate date) {
        String lastTime = lastTimesByDate.get(date.toString());
        return lastTime != null || !derivesTradeDates
                ? lastTime
                : lastTimesByDate.getOrDefault(
                        date.plusDays(1).toString(),
                        lastTimesByDate.get(date.minusDays(1).toString()));
    }

    private boolean isBooked(MappedReport report, FillId id) {
        List<CompletableFuture<Optional<Command>>> lookups = Stream.concat(
                        Stream.of(id), report.listAliases(id).stream())
                .map(cluster::findBooking)
                .toList();
        return lookups.stream().anyMatch(lookup -> Futures.awaitResult(lookup).isPresent());
    }

    /** A time in whole seconds stands for the end of its second. */
    private static boolean wasSentBefore(FieldList message, long timeMicros) {
        try {
            Instant time = message.getTimestamp(
                    message.hasTag(Tags.ORIG_SENDING_TIME) ? Tags.ORIG_SENDING_TIME : Tags.SENDING_TIME);
            return EpochMicros.fromInstant(
                            time.truncatedTo(ChronoUnit.SECONDS).equals(time) ? time.plusSeconds(1) : time)
                    < timeMicros;
        } catch (UnbookableReportException e) {
            return false;
        }
    }

    private static PropertiesFile getFile(GatewaySettings settings) {
        return new PropertiesFile(settings.getSessionPath("upgrade"));
    }
}
