package io.ruthven.risk.report;

import io.ruthven.protocol.command.Instrument;
import java.util.Collection;
import java.util.stream.Collectors;

/** An instrument whose holders have no figures, and the mark, exchange rate or history that it lacks. */
public record MissingInput(Instrument instrument, String reason) {
    private static final int MAX_LISTED_INPUTS = 10;

    /** Describes the first few {@code inputs} and counts the rest. */
    public static String summarizeInputs(Collection<MissingInput> inputs) {
        return inputs.stream()
                        .limit(MAX_LISTED_INPUTS)
                        .map(input -> input.instrument.symbol() + " (instrument " + input.instrument.id() + "): "
                                + input.reason)
                        .collect(Collectors.joining("; "))
                + (inputs.size() > MAX_LISTED_INPUTS ? "; and " + (inputs.size() - MAX_LISTED_INPUTS) + " more" : "");
    }
}
