package io.ruthven.fix;

import java.nio.file.Files;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Refuses a change of the settings that determine a report's identity, under which a resend would be booked again. */
final class IdentityGuard {
    private static final String SOURCE = "RuthvenSource";

    private final PropertiesFile file;
    private final Map<String, String> values = new TreeMap<>();
    private boolean isRecorded;

    IdentityGuard(GatewaySettings settings, Cluster cluster) {
        file = new PropertiesFile(settings.getSessionPath("identity"));
        values.put(SOURCE, Integer.toString(settings.source));
        values.put(
                "RuthvenFillIdTags",
                settings.fillIdTags.stream().map(String::valueOf).collect(Collectors.joining(",")));
        values.put(
                "RuthvenExecIdLength",
                settings.executionIdLength == Integer.MAX_VALUE
                        ? "none"
                        : Integer.toString(settings.executionIdLength));
        // Without one of these, the reports that depend on it are unbooked, so it can be added at any time.
        settings.tradeDateZone.ifPresent(zone -> values.put("RuthvenTradeDateZone", zone.getId()));
        if (settings.multilegMode != MultilegMode.UNSET) {
            values.put("RuthvenMultileg", settings.multilegMode.name().toLowerCase(Locale.ROOT));
        }
        if (!Files.exists(file.path())) {
            UpgradeGuard.recordUpgrade(settings, cluster);
            file.writeEntries(Map.of());
        }
        Map<String, String> recorded = file.readEntries();
        isRecorded = recorded.equals(values);
        // A credential sees only the open dates of its own sources.
        boolean hasSameSource = Integer.toString(settings.source).equals(recorded.get(SOURCE));
        recorded.forEach((key, value) -> {
            if (!value.equals(values.get(key))
                    && (!hasSameSource
                            || cluster.fetchReferencePosition() == Cluster.UNKNOWN_POSITION
                            || !cluster.fetchStatistics(settings.source).isEmpty())) {
                throw settings.createError(key + "=" + values.getOrDefault(key, "none")
                        + " is refused, because this session has booked reports with " + value
                        + " and their resends would be booked again; restore it, or close their trade dates and delete "
                        + file.path());
            }
        });
    }

    /** Binds the session to its settings, once they have booked a report. */
    void recordSettings() {
        if (!isRecorded) {
            file.writeEntries(values);
            isRecorded = true;
        }
    }
}
