package io.ruthven.state;

import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.DefinedSource;
import io.ruthven.protocol.command.FinishDate;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.state.catalog.Catalogs;
import java.util.concurrent.TimeUnit;

/** Decides and applies the commands that define a source and finish its dates. */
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

    private Result putDefinition(DefinedSource source) {
        catalogs.setSources(catalogs.getSources().withDefinition(source));
        return Result.ofApplied(catalogs.getLog().getPosition());
    }
}
