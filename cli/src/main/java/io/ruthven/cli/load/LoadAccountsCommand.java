package io.ruthven.cli.load;

import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.KeyedRows;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.UpdateAccount;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ruthven load accounts}. */
@Command(
        name = "accounts",
        description = {
            "Define or update accounts. A column that an update omits keeps its value.",
            "Columns: account_id, name; optional desk."
        })
final class LoadAccountsCommand extends SortedLoadCommand {
    private static final CsvColumn ID = CsvColumn.ofText("account_id");
    private static final CsvColumn NAME = CsvColumn.ofText("name", "account_name");

    /** Null for {@code load inspect}, which has no cluster. */
    private @Nullable CurrentAccounts currentAccounts;

    private boolean hasAnyAccount;

    /** If false, a row is sent as a whole definition, which can revert a concurrent update of another column. */
    private boolean canUpdateFields;

    @Mixin
    private AttributeOptions attributeOptions;

    @Override
    ExitStatus loadFile(List<RuthvenClient> clients) throws IOException {
        openAttributes(AttributeOwner.ACCOUNT, attributeOptions);
        RuthvenClient client = clients.get(0);
        canUpdateFields = ReferenceDataCommands.canUpdateFields(client);
        currentAccounts = new CurrentAccounts(client, !canUpdateFields);
        hasAnyAccount = currentAccounts.hasAnyAccount();
        return loadFiles(clients, List.of(file), createRecords());
    }

    @Override
    ExitStatus submitRows(List<RuthvenClient> clients, SortedInput rows) throws IOException {
        AccountRecords records = createRecords();
        boolean usesBatches = usesBatches(rows);
        return reportRows(clients, rows::formatLocation, report -> {
            submitBatches(clients, rows, report, run -> records.createBatches(run, usesBatches, rows.getLines()));
            rows.getLines()
                    .submitLines(new CommandSubmitter(clients, createRateLimiter(), report), (command, line) -> {});
        });
    }

    @Override
    boolean definesReferenceData() {
        return true;
    }

    /** No rule rejects a single account, so after a failure the cluster would refuse the attributes too. */
    @Override
    boolean isDefinitionLoaded(LoadReport report, long lineNumber) {
        return report.getFailedRowCount() == 0;
    }

    @Override
    String describeRepeat(String firstLocation) {
        return KeyedRows.describeRepeat(firstLocation);
    }

    @Override
    List<CsvColumn> getRequiredColumns() {
        return hasAnyAccount ? List.of(ID) : List.of(ID, NAME);
    }

    /** One parser reads the whole file, because the first spelling of a desk decides. */
    @Override
    RowParser createParser(CsvInput input, FieldResolver resolver) {
        CsvField id = input.getField(ID);
        CsvField name = input.getField(NAME);
        CsvField desk = input.getField(CsvColumn.ofText("desk", "desk_name", "trading_desk"));
        Optional<CurrentAccounts> existing = Optional.ofNullable(hasAnyAccount ? currentAccounts : null);
        existing.ifPresent(accounts -> accounts.prefetchAccounts(input, id));
        Function<String, Optional<String>> spellingFinder =
                text -> existing.flatMap(accounts -> accounts.findDeskSpelling(text));
        DeskNames desks = new DeskNames(spellingFinder, isRereading() ? message -> {} : this::printMessage);
        Predicate<String> isCurrentName = text -> existing.orElseThrow().hasName(text);
        Predicate<String> isCurrentDesk = text -> spellingFinder.apply(text).isPresent();
        Map<UpdateAccount.Field, CsvField> fields =
                Map.of(UpdateAccount.Field.NAME, name, UpdateAccount.Field.DESK, desk);
        IntConsumer attributeReader = createAttributeReader(input);
        return () -> {
            int accountId = id.getInt(1, Integer.MAX_VALUE);
            Account current =
                    existing.map(accounts -> accounts.findAccount(accountId)).orElse(null);
            Account account = new Account(
                    accountId,
                    DefinitionFields.mergeField(name, current, isCurrentName, Account::name, CsvField::getNameText),
                    DefinitionFields.mergeField(desk, current, isCurrentDesk, Account::desk, desks::parseDesk));
            checkRepeat(input, id);
            attributeReader.accept(accountId);
            boolean statesAll = !name.isEmpty() && !desk.isEmpty();
            return new UpdateAccount(
                    account, statesAll ? AccountRecords.ALL_FIELDS : DefinitionFields.selectStated(fields));
        };
    }

    private AccountRecords createRecords() {
        return new AccountRecords(Objects.requireNonNull(currentAccounts)::isDefined, canUpdateFields);
    }
}
