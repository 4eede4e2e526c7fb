package io.ruthven.simulator.model;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.CutRoot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The attributes at each log position. The workload stays within the limits on names, so those are not modelled. */
public final class AttributeModel {
    private record Key(AttributeOwner owner, int id) {}

    private final NavigableMap<Long, SetAttributes> commandsByPosition = new TreeMap<>();

    /** Returns false if a target is not defined. */
    boolean applyCommand(SetAttributes command, Book book) {
        boolean isValid = command.streamIds()
                .allMatch(id -> command.getOwner() == AttributeOwner.ACCOUNT
                        ? book.accountIds.contains(id)
                        : book.instruments.containsKey(id) && !book.retiredIds.contains(id));
        if (isValid) {
            commandsByPosition.put(book.position, command);
        }
        return isValid;
    }

    /** Compares the attributes of each account and instrument of {@code cut}, unless its format has none. */
    public void checkAttributes(CutContents cut) {
        if (cut.getFormatVersion() != CutRoot.FORMAT_VERSION) {
            return;
        }
        Map<Key, Map<String, String>> expected = computeValuesAt(cut.getPosition());
        List<AttributeName> names = cut.decodeAttributeNames();
        Map<Key, Attributes> actual = new HashMap<>();
        cut.decodeAccountEntries()
                .forEach(entry -> actual.put(new Key(AttributeOwner.ACCOUNT, entry.getId()), entry.attributes()));
        cut.decodeInstrumentEntries()
                .forEach(entry -> actual.put(new Key(AttributeOwner.INSTRUMENT, entry.getId()), entry.attributes()));
        actual.forEach((key, attributes) -> {
            Map<String, String> values = new TreeMap<>();
            names.stream()
                    .filter(name -> name.kind() == key.owner())
                    .forEach(name -> values.put(name.name(), attributes.getValue(name.index())));
            values.values().removeIf(String::isEmpty);
            if (!values.equals(expected.getOrDefault(key, Map.of()))
                    || values.size() != attributes.entries().size()) {
                throw new AssertionError("wrong attributes of " + key + " in cut " + cut.getPosition() + ": expected "
                        + expected.get(key) + ", found " + attributes + " with the names " + names);
            }
        });
    }

    private Map<Key, Map<String, String>> computeValuesAt(long position) {
        Map<Key, Map<String, String>> valuesByKey = new HashMap<>();
        for (SetAttributes command : commandsByPosition.headMap(position, true).values()) {
            for (SetAttributes.Target target : command.listTargets()) {
                Map<String, String> values =
                        valuesByKey.computeIfAbsent(new Key(command.getOwner(), target.id()), key -> new TreeMap<>());
                values.putAll(target.valuesByName());
                values.values().removeIf(String::isEmpty);
            }
        }
        return valuesByKey;
    }
}
