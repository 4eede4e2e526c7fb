package io.ruthven.cli.load;

import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.read.ReadStream;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.KeyedRows;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.UpdateAccount;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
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

    /** Of further accounts only the IDs are kept. The cluster merges an update, so the loader only compares values. */
    private static final int MAX_KEPT_ACCOUNT_COUNT = 1_000_000;

    private final Map<Integer, Account> currentAccounts = new HashMap<>();
    private final AscendingIds currentIds = new AscendingIds();
    private final Set<String> currentDesks = new LinkedHashSet<>();

    /** If false, a row is sent as a whole definition, which can revert a concurrent update of another column. */
    private boolean canUpdateFields;

    @Mixin
    private AttributeOptions attributeOptions;

    @Override
    ExitStatus loadFile(List<RuthvenClient> clients) throws IOException {
        openAttributes(AttributeOwner.ACCOUNT, attributeOptions);
        RuthvenClient client = clients.get(0);
        try (ReadStream<Account> accounts = client.openAccounts().join()) {
            canUpdateFields = ReferenceDataCommands.canUpdateFields(client);
            accounts.streamBatches().forEach(batch -> batch.forEach(this::addCurrentAccount));
        }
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
        return currentIds.getIdCount() == 0 ? List.of(ID, NAME) : List.of(ID);
    }

    /** One parser reads the whole file, because the first spelling of a desk decides. */
    @Override
    RowParser createParser(CsvInput input, FieldResolver resolver) {
        CsvField id = input.getField(ID);
        CsvField name = input.getField(NAME);
        CsvField desk = input.getField(CsvColumn.ofText("desk", "desk_name", "trading_desk"));
        DeskNames desks = new DeskNames(currentDesks, isRereading() ? message -> {} : this::printMessage);
        Map<UpdateAccount.Field, CsvField> fields =
                Map.of(UpdateAccount.Field.NAME, name, UpdateAccount.Field.DESK, desk);
        IntConsumer attributeReader = createAttributeReader(input);
        return () -> {
            int accountId = id.getInt(1, Integer.MAX_VALUE);
            Account current = findCurrentAccount(accountId);
            Account account = new Account(
                    accountId,
                    DefinitionFields.mergeField(
                            name, current, currentAccounts.values(), Account::name, CsvField::getNameText),
                    DefinitionFields.mergeField(
                            desk, current, currentAccounts.values(), Account::desk, desks::parseDesk));
            checkRepeat(input, id);
            attributeReader.accept(accountId);
            boolean statesAll = !name.isEmpty() && !desk.isEmpty();
            return new UpdateAccount(
                    account, statesAll ? AccountRecords.ALL_FIELDS : DefinitionFields.selectStated(fields));
        };
    }

    private AccountRecords createRecords() {
        return new AccountRecords(currentIds, canUpdateFields);
    }

    private void addCurrentAccount(Account account) {
        currentIds.addId(account.id());
        currentDesks.add(account.desk());
        if (currentAccounts.size() < MAX_KEPT_ACCOUNT_COUNT || !canUpdateFields) {
            currentAccounts.put(account.id(), account);
        }
    }

    /** An account that was not kept has placeholders, which an update does not state. */
    private @Nullable Account findCurrentAccount(int accountId) {
        if (!currentIds.containsId(accountId)) {
            return null;
        }
        Account kept = currentAccounts.get(accountId);
        return kept != null ? kept : new Account(accountId, "?", "");
    }
}
