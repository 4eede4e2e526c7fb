package io.ruthven.loadgen.verify;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.Partition;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accounts 0, 2 and 3 are in the slice. Account 2 has no rows. */
class RowMatcherTest {
    private final Book book = new Book(1, new Book.Size(8, 4, 10), Partition.SINGLE, accountId -> accountId % 2 == 0);
    private final ReferenceModel model = new ReferenceModel(book);

    @BeforeEach
    void fillFirstRows() {
        for (int accountIndex : new int[] {0, 1, 3}) {
            model.applyFill(book.getFirstRow(accountIndex), 5, 7);
        }
    }

    @Test
    void acceptsTheRowsOfItsAccounts() {
        assertThatNoException().isThrownBy(() -> matchAccounts("0 3"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "3", "3 0", "0 1 3", "0 2 3", "0 3 3"})
    void refusesMissingForeignRepeatedAndUnsortedRows(String accountIndexes) {
        assertThatThrownBy(() -> matchAccounts(accountIndexes)).isInstanceOf(VerificationException.class);
    }

    private void matchAccounts(String accountIndexes) {
        RowMatcher matcher = RowMatcher.ofAccounts(model, new int[] {0, 2, 3});
        Arrays.stream(accountIndexes.split(" ")).mapToInt(Integer::parseInt).forEach(accountIndex -> {
            int row = book.getFirstRow(accountIndex);
            matcher.matchRow(
                    book.getAccountId(accountIndex),
                    book.getInstrumentId(book.getInstrumentIndex(row)),
                    model.getQuantity(row),
                    model.getCash(row));
        });
        matcher.matchEnd();
    }
}
