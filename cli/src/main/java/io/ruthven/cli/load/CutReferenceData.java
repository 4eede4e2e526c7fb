package io.ruthven.cli.load;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.command.UpdateInstrument;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.InstrumentEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Makes a cut's IDs mean the same in the cluster that its rows are loaded into. */
final class CutReferenceData {
    private CutReferenceData() {}

    /** Changes nothing if the cluster defines one of the cut's IDs differently. */
    static void defineMissingEntries(RuthvenClient client, Cut cut) {
        List<Command> definitions = listDefinitions(client, cut);
        if (!definitions.isEmpty()) {
            definitions.addAll(listAttributes(cut, definitions));
            checkResults(definitions.stream().map(client::submit).toList().stream()
                    .map(CompletableFuture::join)
                    .toList());
            // Compares again, because a concurrent load may have defined an ID first.
            listDefinitions(client, cut);
        }
    }

    /** An update that states no field leaves an existing definition unchanged. */
    private static List<Command> listDefinitions(RuthvenClient client, Cut cut) {
        List<Instrument> instruments = listMissingEntries(
                cut.decodeInstruments(),
                client.listInstruments().join().value(),
                Instrument::id,
                (first, second) -> first.symbol().equals(second.symbol()) && first.hasSameUnits(second));
        List<Account> accounts = listMissingEntries(
                cut.decodeAccounts(),
                client.listAccounts().join().value(),
                Account::id,
                (first, second) -> first.name().equals(second.name()));
        boolean canUpdateFields = ReferenceDataCommands.canUpdateFields(client);
        List<Command> definitions = new ArrayList<>();
        instruments.forEach(instrument -> definitions.add(
                canUpdateFields ? new UpdateInstrument(instrument, Set.of()) : new PutInstrument(instrument)));
        accounts.forEach(account ->
                definitions.add(canUpdateFields ? new UpdateAccount(account, Set.of()) : new PutAccount(account)));
        return definitions;
    }

    /** Returns the commands that give the entries of {@code definitions} their attributes in {@code cut}. */
    private static List<Command> listAttributes(Cut cut, List<Command> definitions) {
        List<AttributeName> names = cut.decodeAttributeNames();
        List<Command> commands = new ArrayList<>();
        if (names.isEmpty()) {
            return commands;
        }
        Set<Command> missing = Set.copyOf(definitions);
        for (InstrumentEntry entry : cut.decodeInstrumentEntries()) {
            if (missing.contains(new UpdateInstrument(entry.instrument(), Set.of()))) {
                addAttributes(commands, names, AttributeOwner.INSTRUMENT, entry.getId(), entry.attributes());
            }
        }
        for (AccountEntry entry : cut.decodeAccountEntries()) {
            if (missing.contains(new UpdateAccount(entry.account(), Set.of()))) {
                addAttributes(commands, names, AttributeOwner.ACCOUNT, entry.getId(), entry.attributes());
            }
        }
        return commands;
    }

    private static void addAttributes(
            List<Command> commands, List<AttributeName> names, AttributeOwner owner, int id, Attributes attributes) {
        Map<String, String> values = names.stream()
                .filter(name -> name.kind() == owner
                        && !attributes.getValue(name.index()).isEmpty())
                .collect(Collectors.toMap(AttributeName::name, name -> attributes.getValue(name.index())));
        if (!values.isEmpty()) {
            commands.add(SetAttributes.of(owner, id, values));
        }
    }

    private static <T> List<T> listMissingEntries(
            List<T> cutEntries, List<T> clusterEntries, Function<T, Integer> idGetter, BiPredicate<T, T> equivalence) {
        Map<Integer, T> clusterEntriesById =
                clusterEntries.stream().collect(Collectors.toMap(idGetter, Function.identity()));
        List<T> missing = new ArrayList<>();
        for (T entry : cutEntries) {
            T existing = clusterEntriesById.get(idGetter.apply(entry));
            if (existing == null) {
                missing.add(entry);
            } else if (!equivalence.test(entry, existing)) {
                throw new UsageException("the cut has " + entry + " but the cluster has " + existing
                        + "; to load by ID regardless, use the cut's CSV export");
            }
        }
        return missing;
    }

    private static void checkResults(List<Result> results) {
        for (Result result : results) {
            if (!result.isSuccess()) {
                throw new CommandFailedException("cannot define the cut's reference data: "
                        + result.reason().getDescription());
            }
        }
    }
}
