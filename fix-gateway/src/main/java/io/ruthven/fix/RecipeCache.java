package io.ruthven.fix;

import io.ruthven.protocol.command.BindIdRecipe;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.time.LocalDate;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The recipe of each trade date, which the log fixes before the date's first report is booked. Thread-safe. */
final class RecipeCache {
    private static final Logger LOG = LoggerFactory.getLogger(RecipeCache.class);

    private final int source;
    private final Cluster cluster;
    private final IdentityGuard identity;
    private final Map<LocalDate, FillIdRecipe> recipesByDate = new ConcurrentHashMap<>();
    private final Set<LocalDate> boundDates = ConcurrentHashMap.newKeySet();

    RecipeCache(int source, Cluster cluster, IdentityGuard identity) {
        this.source = source;
        this.cluster = cluster;
        this.identity = identity;
    }

    /** The result is provisional until {@link #bindDate}, so that a recipe under which no report maps is never logged. */
    FillIdRecipe getRecipe(LocalDate date) {
        return recipesByDate.getOrDefault(date, identity.ownRecipe);
    }

    void bindDate(LocalDate date) {
        if (boundDates.contains(date)) {
            return;
        }
        Result result = Futures.awaitResult(cluster.submit(new BindIdRecipe(
                source, date, identity.ownRecipe.toLoggedRecipe(), identity.earlierRecipe.toLoggedRecipe())));
        if (result.status() == Status.UNKNOWN) {
            throw new RequestFailedException(
                    result.reason() == Reason.HISTORY_CONFLICT ? ErrorCode.HISTORY_CONFLICT : ErrorCode.UNAVAILABLE,
                    result.reason().getDescription());
        }
        synchronized (this) {
            if (result.isSuccess()) {
                // The answer is empty only if the date has closed meanwhile.
                cluster.findRecipe(source, date).ifPresent(text -> recipesByDate.put(date, FillIdRecipe.parse(text)));
                boundDates.add(date);
                LOG.info("the IDs of trade date {} have the recipe {}", date, getRecipe(date));
            } else if (result.reason() == Reason.ID_RECIPE_DIFFERS && identity.ownRecipe.hasAliases()) {
                // The cluster rejects the reports too, as it does under an earlier recipe with aliases.
                recipesByDate.remove(date);
            } else if (result.reason() != Reason.DATE_CLOSED && !boundDates.contains(date)) {
                // State machine version 3 has no recipes. After any other rejection, the date's reports are refused
                // too.
                recipesByDate.put(date, identity.earlierRecipe);
            }
        }
    }
}
