package io.ruthven.state;

import io.ruthven.protocol.command.BindIdRecipe;
import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.DefinedSource;
import io.ruthven.protocol.command.FinishDate;
import io.ruthven.protocol.command.IdRecipe;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.SourceRecipes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Decides and applies the commands that define a source, bind its ID recipes and finish its dates. */
record SourceRules(Catalogs catalogs) {
    Result defineSource(DefineSource definition) {
        DefinedSource existing = catalogs.getSources().findDefinition(definition.source());
        return putDefinition(new DefinedSource(definition, existing == null ? null : existing.finishedDate()));
    }

    /** The finished date never decreases, so a delayed retry changes nothing. A mistyped year is therefore rejected. */
    Result finishDate(FinishDate finish) {
        DefinedSource existing = catalogs.getSources().findDefinition(finish.source());
        if (existing == null) {
            return Result.ofRejected(Reason.UNDEFINED_SOURCE);
        }
        // No time zone's date is more than one day after the UTC date.
        if (finish.tradeDate().toEpochDay()
                > TimeUnit.MICROSECONDS.toDays(catalogs.getLog().getTimestampMicros()) + 1) {
            return Result.ofRejected(Reason.DATE_IN_FUTURE);
        }
        return putDefinition(
                existing.hasFinished(finish.tradeDate())
                        ? existing
                        : new DefinedSource(existing.definition(), finish.tradeDate()));
    }

    /** Binds each date with a booking first, so that the recipe of an earlier date cannot become that of booked IDs. */
    Result bindIdRecipe(BindIdRecipe binding, List<SourceStatistics> statistics) {
        if (catalogs.getClosedDates().isClosed((int) binding.tradeDate().toEpochDay())) {
            return Result.ofRejected(Reason.DATE_CLOSED);
        }
        boolean allowsAliases = catalogs.getLog().allowsAliases();
        SourceRecipes recipes = catalogs.getSources().getRecipes(binding.source());
        // A gateway that states no recipe assumes aliases. That rejects only a source's first binding, which it can
        // still
        // restate, and only after a fill, which another recipe would book again.
        boolean needsStatedRecipe = recipes.isEmpty()
                && statistics.stream()
                        .anyMatch(totals -> totals.source() == binding.source()
                                && totals.quantityTotal().signum() > 0);
        IdRecipe earlierRecipe = !allowsAliases && binding.earlierRecipe().hasAliases() && !needsStatedRecipe
                ? binding.recipe()
                : binding.earlierRecipe();
        for (SourceStatistics totals : statistics) {
            if (totals.source() == binding.source()) {
                recipes = recipes.withRecipe(
                        totals.tradeDate(),
                        Objects.requireNonNullElse(recipes.findRecipe(totals.tradeDate()), earlierRecipe));
            }
        }
        recipes = recipes.withRecipe(binding.tradeDate(), binding.recipe());
        if (!allowsAliases && recipes.hasAliases()) {
            return Result.ofRejected(Reason.ID_RECIPE_DIFFERS);
        }
        catalogs.setSources(catalogs.getSources().withRecipes(recipes));
        return Result.ofApplied(catalogs.getLog().getPosition());
    }

    private Result putDefinition(DefinedSource source) {
        catalogs.setSources(catalogs.getSources().withDefinition(source));
        return Result.ofApplied(catalogs.getLog().getPosition());
    }
}
