package io.ruthven.rows.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the indexed searches with a scan of all accounts, while names and desks change. */
class EntryEncoderTest {
    /** Case mappings that change the length, or lead from other letters into ASCII. */
    private static final List<String> WORDS = List.of(
            "rates",
            "RATES",
            "Société",
            "SOCIÉTÉ",
            "\u212Aelvin",
            "kelvin",
            "İz",
            "iz",
            "ıZ",
            "ΟΔΟΣ",
            "οδος",
            "007",
            "7");

    private static final int MAX_ACCOUNT_ID = 20_000;

    private final Random random = new Random(1);
    private final Slice slice = new Slice(new PagePool());
    private final NavigableMap<Integer, Account> accounts = new TreeMap<>();

    @Test
    void searchesEqualAScan() {
        for (int changeCount : new int[] {15_000, 3, 200}) {
            Stream.generate(this::drawAccount).limit(changeCount).forEach(account -> {
                accounts.put(account.id(), account);
                slice.putAccount(account);
                slice.addDelta(RowKey.pack(account.id(), 1), 1, 0, 1, 0, 0);
            });
            try (SliceSnapshot snapshot = slice.takeSnapshot()) {
                for (String word : WORDS) {
                    List<String> keys =
                            List.of(word, "NAME-" + random.nextInt(999), "" + random.nextInt(MAX_ACCOUNT_ID));
                    checkLookup(snapshot, new ReferenceFilter(Query.Table.ACCOUNTS, keys, random.nextBoolean()));
                    checkDesk(snapshot, word);
                }
                checkDesk(snapshot, "undefined");
            }
        }
    }

    private void checkLookup(SliceSnapshot snapshot, ReferenceFilter filter) {
        assertThat(listEntries(LookupEncoder.ofFilter(filter, snapshot.accounts())).stream()
                        .map(Account::decode)
                        .toList())
                .isEqualTo(filter.selectAccounts(accounts.values()));
    }

    private void checkDesk(SliceSnapshot snapshot, String desk) {
        List<Long> expectedIds = accounts.values().stream()
                .filter(account -> account.desk().equalsIgnoreCase(desk))
                .map(account -> (long) account.id())
                .toList();
        EntryEncoder encoder = new RowEncoder(
                new Selection.Rows(desk, 0, true), snapshot.rows(), snapshot::accounts, RowScan::getScales);

        assertThat(listEntries(encoder).stream().map(ByteReader::readVarLong).toList())
                .isEqualTo(expectedIds);
        assertThat(encoder.hasDeskAccount()).isEqualTo(!expectedIds.isEmpty());
        Selection.Accounts first = new Selection.Accounts(List.of(desk), Selection.Accounts.Scope.FIRST_OF_DESK);
        assertThat(listEntries(LookupEncoder.ofSelection(first, snapshot.accounts())).stream()
                        .map(ByteReader::readVarLong)
                        .toList())
                .isEqualTo(expectedIds.stream().limit(1).toList());
    }

    private Account drawAccount() {
        return new Account(1 + random.nextInt(MAX_ACCOUNT_ID), drawText("name-"), drawText("desk-"));
    }

    private String drawText(String prefix) {
        return random.nextInt(200) == 0 ? WORDS.get(random.nextInt(WORDS.size())) : prefix + random.nextInt(999);
    }

    private static List<ByteReader> listEntries(EntryEncoder encoder) {
        List<ByteReader> entries = new ArrayList<>();
        for (ByteWriter entry = new ByteWriter(); encoder.writeNextEntry(entry); entry.clear()) {
            entries.add(new ByteReader(entry.toByteArray()));
        }
        return entries;
    }
}
