package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sets the stated attributes of some accounts or instruments, in order, and leaves their other attributes
 * unchanged. An empty value removes one. It defines each name that is new, also without a target, and applies as a
 * whole or not at all. A value is encoded once per command, so a target takes about one byte plus one per name. Immutable.
 */
public final class SetAttributes implements Command {
    /** Keeps the command within one history record. */
    private static final int MAX_BYTES = 3600;

    /** The owner, the counts of names and indexes, and the indexes. */
    private static final int MAX_PREFIX_BYTES = 3 + Attributes.MAX_NAME_COUNT;

    /** The code of a name that a target does not state. Values are numbered from 1, in the order of their first use. */
    private static final int UNSTATED = 0;

    /** One account or instrument, with values for any of the command's names. */
    public record Target(int id, Map<String, String> valuesByName) {}

    private final AttributeOwner owner;
    private final List<String> names;
    private final List<Integer> nameIndexes;
    private final byte[] targetBytes;
    private final int[] ids;

    private SetAttributes(
            AttributeOwner owner, List<String> names, List<Integer> nameIndexes, byte[] targetBytes, int[] ids) {
        this.owner = owner;
        this.names = names;
        this.nameIndexes = nameIndexes;
        this.targetBytes = targetBytes;
        this.ids = ids;
    }

    /** Returns the command for one account or instrument. */
    public static SetAttributes of(AttributeOwner owner, int id, Map<String, String> valuesByName) {
        Builder builder =
                new Builder(owner, valuesByName.keySet().stream().sorted().toList());
        builder.tryAddTarget(id, valuesByName);
        return builder.takeCommand();
    }

    public AttributeOwner getOwner() {
        return owner;
    }

    public List<String> getNames() {
        return names;
    }

    public int getTargetCount() {
        return ids.length;
    }

    public IntStream streamIds() {
        return Arrays.stream(ids);
    }

    /** Decodes the targets anew. */
    public List<Target> listTargets() {
        return readTargets(new ByteReader(targetBytes), names);
    }

    /** Internal: returns the form that the history records, which has the index that the cluster gave each name. */
    public SetAttributes withNameIndexes(List<Integer> indexes) {
        return new SetAttributes(owner, names, List.copyOf(indexes), targetBytes, ids);
    }

    /** Internal: passes each target's changes and ID to {@code consumer}. Requires {@link #withNameIndexes}. */
    public void forEachChange(ObjIntConsumer<Attributes> consumer) {
        if (nameIndexes.size() != names.size()) {
            throw new MalformedDataException("the attribute names " + names + " have the indexes " + nameIndexes);
        }
        List<Integer> columns = IntStream.range(0, names.size())
                .boxed()
                .sorted(Comparator.comparing(nameIndexes::get))
                .toList();
        Map<Map<String, String>, Attributes> changesByValues = new HashMap<>();
        for (Target target : listTargets()) {
            Attributes changes = changesByValues.computeIfAbsent(
                    target.valuesByName(),
                    values -> new Attributes(columns.stream()
                            .filter(column -> values.containsKey(names.get(column)))
                            .map(column -> new Attributes.Entry(
                                    nameIndexes.get(column), Objects.requireNonNull(values.get(names.get(column)))))
                            .toList()));
            consumer.accept(changes, target.id());
        }
    }

    @Override
    public CommandType getType() {
        return CommandType.SET_ATTRIBUTES;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeEnum(owner);
        writer.writeList(names, (name, output) -> output.writeString(name));
        writer.writeList(nameIndexes, (index, output) -> output.writeByte(index));
        writer.writeRaw(targetBytes, 0, targetBytes.length);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SetAttributes command
                && owner == command.owner
                && names.equals(command.names)
                && nameIndexes.equals(command.nameIndexes)
                && Arrays.equals(targetBytes, command.targetBytes);
    }

    @Override
    public int hashCode() {
        return Objects.hash(owner.name(), names, Arrays.hashCode(targetBytes));
    }

    @Override
    public String toString() {
        return "SetAttributes[" + owner.getLabel() + ", " + names + ", " + listTargets() + "]";
    }

    static SetAttributes decodeBody(ByteReader reader) {
        AttributeOwner owner = reader.readEnum(AttributeOwner.values());
        List<String> names = checkNames(reader.readList(ByteReader::readString));
        List<Integer> nameIndexes = reader.readList(ByteReader::readUnsignedByte);
        Fields.checkRange("count of name indexes", nameIndexes.size(), 0, names.size());
        Fields.checkRange("byte count of targets", reader.getRemaining(), 0, computeMaxTargetBytes(names));
        byte[] targetBytes = reader.readRaw(reader.getRemaining());
        int[] ids = readTargets(new ByteReader(targetBytes), names).stream()
                .mapToInt(Target::id)
                .toArray();
        return new SetAttributes(owner, names, nameIndexes, targetBytes, ids);
    }

    private static List<Target> readTargets(ByteReader reader, List<String> names) {
        List<Target> targets = new ArrayList<>();
        List<String> dictionary = new ArrayList<>();
        for (long id = 0; reader.hasRemaining(); ) {
            id += reader.readSignedVarLong();
            Fields.checkRange("id", id, 1, Integer.MAX_VALUE);
            Map<String, String> values = new HashMap<>();
            for (String name : names) {
                int code = reader.readVarInt(dictionary.size() + 1);
                if (code > dictionary.size()) {
                    dictionary.add(reader.readString());
                    Attributes.checkValue(name, dictionary.get(code - 1));
                }
                if (code != UNSTATED) {
                    values.put(name, dictionary.get(code - 1));
                }
            }
            targets.add(new Target((int) id, values));
        }
        return targets;
    }

    private static List<String> checkNames(List<String> names) {
        Fields.checkRange("count of attribute names", names.size(), 1, Attributes.MAX_NAME_COUNT);
        names.forEach(Attributes::checkName);
        if (Set.copyOf(names).size() < names.size()) {
            throw new InvalidCommandException("an attribute name is repeated in " + names);
        }
        return List.copyOf(names);
    }

    private static int computeMaxTargetBytes(List<String> names) {
        return MAX_BYTES
                - MAX_PREFIX_BYTES
                - names.stream().mapToInt(name -> 1 + name.length()).sum();
    }

    /** Collects targets. Reusable after {@link #takeCommand}. */
    public static final class Builder {
        private final AttributeOwner owner;
        private final List<String> names;
        private final int maxTargetBytes;
        private final ByteWriter writer = new ByteWriter();
        private final Map<String, Integer> codesByValue = new HashMap<>();
        private final List<Integer> ids = new ArrayList<>();

        public Builder(AttributeOwner owner, List<String> names) {
            this.owner = owner;
            this.names = checkNames(names);
            maxTargetBytes = computeMaxTargetBytes(names);
        }

        public int getTargetCount() {
            return ids.size();
        }

        /** Returns false, without an effect, if the command is full. An empty one takes any target. */
        public boolean tryAddTarget(int id, Map<String, String> valuesByName) {
            Fields.checkId(owner == AttributeOwner.ACCOUNT ? "account_id" : "instrument_id", id);
            if (!names.containsAll(valuesByName.keySet())) {
                throw new InvalidCommandException(
                        "the attributes " + valuesByName.keySet() + " are not among " + names);
            }
            valuesByName.forEach(Attributes::checkValue);
            int start = writer.getLength();
            int valueCount = codesByValue.size();
            writer.writeSignedVarLong((long) id - (ids.isEmpty() ? 0 : ids.get(ids.size() - 1)));
            names.forEach(name -> writeValue(valuesByName.get(name)));
            if (writer.getLength() > maxTargetBytes) {
                writer.setLength(start);
                codesByValue.values().removeIf(code -> code > valueCount);
                return false;
            }
            ids.add(id);
            return true;
        }

        /** Returns the targets that were added since the previous call. */
        public SetAttributes takeCommand() {
            SetAttributes command = new SetAttributes(
                    owner,
                    names,
                    List.of(),
                    writer.toByteArray(),
                    ids.stream().mapToInt(Integer::intValue).toArray());
            writer.clear();
            codesByValue.clear();
            ids.clear();
            return command;
        }

        private void writeValue(@Nullable String value) {
            int newCode = codesByValue.size() + 1;
            Integer knownCode = value == null ? Integer.valueOf(UNSTATED) : codesByValue.putIfAbsent(value, newCode);
            if (knownCode != null) {
                writer.writeVarLong(knownCode);
            } else {
                writer.writeVarLong(newCode).writeString(Objects.requireNonNull(value));
            }
        }
    }
}
