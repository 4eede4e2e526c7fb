package io.ruthven.state;

import static io.ruthven.protocol.command.AttributeOwner.ACCOUNT;
import static io.ruthven.protocol.command.AttributeOwner.INSTRUMENT;
import static io.ruthven.state.Commands.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.cut.Cut;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttributeRulesTest {
    private final StateFixture state = new StateFixture();

    @Test
    void changesOnlyTheNamedAttributesAndSurvivesPutsCheckpointsAndReplay() {
        state.requireApplied(
                SetAttributes.of(ACCOUNT, 1, Map.of("region", "EU", "entity", "Ltd", "tier", "1")),
                SetAttributes.of(INSTRUMENT, STOCK, Map.of("sector", "Energy")),
                new Checkpoint());
        state.restoreLastCheckpoint(1);
        long position = state.requireApplied(
                SetAttributes.of(ACCOUNT, 1, Map.of("region", "US", "tier", "")).withNameIndexes(List.of(9, 9)),
                new PutAccount(new Account(1, "renamed", "")),
                new PutInstrument(new Instrument(STOCK, "RENAMED", BigDecimal.ONE)),
                new CreateCut("cut", "", 2));

        Cut cut = state.cuts.get(position);
        assertThat(cut.decodeAttributeNames())
                .containsExactly(
                        new AttributeName(ACCOUNT, 0, "entity"),
                        new AttributeName(ACCOUNT, 1, "region"),
                        new AttributeName(ACCOUNT, 2, "tier"),
                        new AttributeName(INSTRUMENT, 0, "sector"));
        assertThat(cut.decodeAccountEntries().get(0).attributes().entries())
                .containsExactly(new Attributes.Entry(0, "Ltd"), new Attributes.Entry(1, "US"));
        assertThat(cut.decodeInstrumentEntries())
                .filteredOn(entry -> entry.getId() == STOCK)
                .singleElement()
                .satisfies(entry -> assertThat(entry.attributes().getValue(0)).isEqualTo("Energy"));
        assertThat(state.rebuildCut(position).getChecksum()).isEqualTo(cut.getChecksum());
    }

    @Test
    void rejectedCommandDefinesNoNameAndSetsNoValue() {
        SetAttributes.Builder builder = new SetAttributes.Builder(ACCOUNT, List.of("entity"));
        builder.tryAddTarget(1, Map.of("entity", "Ltd"));
        builder.tryAddTarget(999_999, Map.of("entity", "Ltd"));

        state.requireRejected(builder.takeCommand(), Reason.UNKNOWN_ACCOUNT);
        state.requireRejected(SetAttributes.of(INSTRUMENT, 999_999, Map.of("sector", "x")), Reason.UNKNOWN_INSTRUMENT);

        assertThat(state.machine.getReferenceData().getAttributes().getNames()).isEmpty();
        assertThat(state.machine.getReferenceData().getAttributes().getAttributes(ACCOUNT, 1))
                .isEqualTo(Attributes.NONE);
    }

    @Test
    void eachOwnerHasSixteenNamesOfItsOwn() {
        state.requireApplied(defineNames(ACCOUNT, 0, 15));
        state.requireRejected(defineNames(ACCOUNT, 14, 17), Reason.TOO_MANY_ATTRIBUTES);
        state.requireApplied(defineNames(ACCOUNT, 0, 16), defineNames(INSTRUMENT, 16, 32));
        state.requireRejected(defineNames(INSTRUMENT, 0, 1), Reason.ATTRIBUTE_NAME_TAKEN);
    }

    @Test
    void invalidNamesAndValuesAreRefused() {
        for (String name : List.of("", "Sector", "a b", "1st", "desk", "symbol", "x".repeat(49))) {
            assertThatThrownBy(() -> SetAttributes.of(ACCOUNT, 1, Map.of(name, "v")))
                    .hasMessageContaining("attribute name \"" + name + "\"");
        }
        assertThatThrownBy(() -> SetAttributes.of(ACCOUNT, 1, Map.of("entity", "\u00e9".repeat(33))))
                .hasMessageContainingAll("entity", "64 bytes");
    }

    @Test
    void fullCommandsKeepEveryTargetAndFitAHistoryRecord() {
        List<String> names =
                IntStream.range(0, 16).mapToObj(index -> "n".repeat(46) + index).toList();
        SetAttributes.Builder builder = new SetAttributes.Builder(ACCOUNT, names);
        int count = 0;
        while (builder.tryAddTarget(1, repeatValue(names, "v".repeat(60) + count))) {
            count++;
        }
        assertThat(builder.tryAddTarget(2, repeatValue(names, "v".repeat(60) + count)))
                .isFalse();
        SetAttributes command = builder.takeCommand();

        assertThat(Command.decode(new ByteReader(command.toBytes()))).isEqualTo(command);
        assertThat(command.listTargets()).hasSize(count);
        long position = state.requireApplied(command, new CreateCut("cut", "", 2));
        assertThat(state.rebuildCut(position)
                        .decodeAccountEntries()
                        .get(0)
                        .attributes()
                        .getValue(15))
                .isEqualTo("v".repeat(60) + (count - 1));
    }

    @Test
    void shardedVotersKeepNoValuesOfAccounts() {
        StateFixture voter = new ShardedFixture(new StartSharding(2)).state;

        voter.requireApplied(SetAttributes.of(ACCOUNT, 1, Map.of("entity", "Ltd")));

        assertThat(voter.machine.getReferenceData().getAttributes().getNames()).hasSize(1);
        assertThat(voter.machine.getReferenceData().getAttributes().getAttributes(ACCOUNT, 1))
                .isEqualTo(Attributes.NONE);
    }

    @Test
    void pastCutHasFormat2OnlyFromVersion4AndKeepsItsFormat() {
        StateFixture upgraded = new StateFixture(3);
        long oldPosition = upgraded.machine.getPosition();
        long newPosition = upgraded.requireApplied(new Genesis(new UUID(1, 2), 0, 4));
        long takenPosition = upgraded.requireApplied(new CreateCut("taken", ""));

        List<Long> positions = List.of(oldPosition, newPosition, takenPosition);
        positions.forEach(position -> upgraded.applyCommand(new CreatePastCut("past-" + position, position, true)));

        assertThat(positions)
                .map(position -> upgraded.machine.getCuts().findCut(position).formatVersion())
                .containsExactly(1, 2, 1);
    }

    private static Map<String, String> repeatValue(List<String> names, String value) {
        return names.stream().collect(Collectors.toMap(name -> name, name -> value));
    }

    private static SetAttributes defineNames(AttributeOwner owner, int firstIndex, int endIndex) {
        List<String> names = IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> "n" + index)
                .toList();
        return new SetAttributes.Builder(owner, names).takeCommand();
    }
}
