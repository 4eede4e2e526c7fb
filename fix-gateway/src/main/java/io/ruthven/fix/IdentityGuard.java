package io.ruthven.fix;

import java.nio.file.Files;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Refuses a change of the settings, other than the logged recipe, under which a resend would be booked again. */
final class IdentityGuard {
    private static final String SOURCE = "RuthvenSource";
    private static final String RECIPE = "RuthvenFillIdTags";

    /** For the dates that have no bookings yet. A session keeps the default of the release that began it. */
    final FillIdRecipe ownRecipe;

    /** For the bookings that precede the source's first logged recipe. */
    final FillIdRecipe earlierRecipe;

    private final PropertiesFile file;
    private final Map<String, String> values = new TreeMap<>();
    private boolean isRecorded;

    IdentityGuard(GatewaySettings settings, Cluster cluster) {
        file = new PropertiesFile(settings.getSessionPath("identity"));
        values.put(SOURCE, Integer.toString(settings.source));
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
            // Releases 0.1.0 and 0.2.0 recorded no settings.
            boolean hasBooked = SessionStateFile.exists(settings)
                    && !cluster.fetchStatistics(settings.source).isEmpty();
            file.writeEntries(
                    hasBooked
                            ? Map.of(
                                    RECIPE,
                                    settings.recipe
                                            .orElse(FillIdRecipe.SIDE_CODES)
                                            .toString())
                            : Map.of());
        }
        Map<String, String> recorded = file.readEntries();
        // A session that began with the default of this release has no entry.
        Optional<FillIdRecipe> firstRecipe = recorded.isEmpty()
                ? settings.recipe
                : Optional.ofNullable(recorded.get(RECIPE)).map(FillIdRecipe::parse);
        firstRecipe.ifPresent(recipe -> values.put(RECIPE, recipe.toString()));
        earlierRecipe = firstRecipe.orElse(FillIdRecipe.SIDE_CODES);
        ownRecipe = settings.recipe
                .or(() -> firstRecipe)
                .orElse(FillIdRecipe.parse(
                        settings.ignoredTags.contains(Tags.ORDER_ID) ? "17,direction" : "17,direction,order"));
        isRecorded = recorded.equals(values);
        // A credential sees only the open dates of its own sources.
        boolean hasSameSource = Integer.toString(settings.source).equals(recorded.get(SOURCE));
        recorded.forEach((key, value) -> {
            if (!value.equals(values.get(key))
                    && (!hasSameSource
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
