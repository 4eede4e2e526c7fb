package io.ruthven.protocol.cut;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What rows can be selected or grouped by: an attribute, {@code desk}, {@code currency} or {@code symbol}.
 *
 * @param values that of each account or instrument of a cut, in order of ID; empty for one that has none
 */
public record Dimension(String name, AttributeOwner owner, List<String> values) {
    private static final List<String> BUILT_IN_NAMES = List.of("desk", "currency", "symbol");

    /** Throws {@link InvalidSelectionException} if {@code cut} has no dimension that {@code statedName} spells. */
    public static Dimension decode(CutContents cut, String statedName) {
        String name = Attributes.normalizeName(statedName);
        if (name.equals("desk")) {
            return create(
                    name,
                    AttributeOwner.ACCOUNT,
                    cut.streamAccountEntries().map(entry -> entry.account().desk()));
        }
        if (BUILT_IN_NAMES.contains(name)) {
            boolean isSymbol = name.equals("symbol");
            return new Dimension(
                    name,
                    AttributeOwner.INSTRUMENT,
                    cut.decodeInstruments().stream()
                            .map(instrument -> isSymbol ? instrument.symbol() : instrument.currency())
                            .toList());
        }
        AttributeName attribute = cut.decodeAttributeNames().stream()
                .filter(defined -> defined.name().equals(name))
                .findFirst()
                .orElseThrow(() -> describeUnknownName(cut, statedName));
        Stream<Attributes> attributes = attribute.kind() == AttributeOwner.ACCOUNT
                ? cut.streamAccountEntries().map(AccountEntry::attributes)
                : cut.decodeInstrumentEntries().stream().map(InstrumentEntry::attributes);
        return create(name, attribute.kind(), attributes.map(all -> all.getValue(attribute.index())));
    }

    /** Equal values share a string, so that an account takes only a reference. */
    private static Dimension create(String name, AttributeOwner owner, Stream<String> values) {
        Map<String, String> distinctValues = new HashMap<>();
        return new Dimension(
                name,
                owner,
                values.map(value -> distinctValues.computeIfAbsent(value, Function.identity()))
                        .toList());
    }

    private static InvalidSelectionException describeUnknownName(CutContents cut, String name) {
        List<String> names = Stream.concat(
                        BUILT_IN_NAMES.stream(),
                        cut.decodeAttributeNames().stream().map(AttributeName::name))
                .toList();
        return new InvalidSelectionException("cut " + cut.getPosition() + " has no attribute '" + name + "'"
                + (cut.getFormatVersion() == CutRoot.FORMAT_VERSION ? "" : ", because format 1 omits attributes")
                + "; expected one of " + String.join(", ", names));
    }
}
