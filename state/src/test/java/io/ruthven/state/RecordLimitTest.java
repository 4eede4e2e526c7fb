package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.state.history.FillHistory;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordLimitTest {
    private static final String LONGEST_NAME = "n".repeat(256);
    private static final int EMPTY_TAIL_BYTES = 2;

    @ParameterizedTest
    @EnumSource(CommandType.class)
    void longestAcceptedCommandFitsARecord(CommandType type) {
        ByteWriter overhead = new ByteWriter();
        HistoryEntry.writeOrigin(overhead, Long.MAX_VALUE, "\u20ac".repeat(100));
        Result.ofApplied(Long.MAX_VALUE).encode(overhead);
        int digestBytes = FeedEvent.isMarkerType(type) ? Slices.BUCKET_COUNT * Long.BYTES : 0;

        assertThat(overhead.getLength()
                        + RecordLimit.getMaxCommandBytes(type)
                        + Attributes.MAX_NAME_COUNT
                        + EMPTY_TAIL_BYTES
                        + digestBytes)
                .isLessThanOrEqualTo(FillHistory.MAX_RECORD_BYTES);
    }

    @Test
    void largestValidCommandsAreAccepted() {
        BigDecimal number = BigDecimal.valueOf(Long.MAX_VALUE, 18);
        List<Mark> marks = IntStream.range(0, 200)
                .mapToObj(index -> new Mark(Integer.MAX_VALUE - 10_000_000 * index, number))
                .toList();
        List<ExchangeRate> rates = IntStream.range(0, 100)
                .mapToObj(index -> new ExchangeRate("FROM" + (1000 + index), "CURRENCY", number))
                .toList();
        List<Command> commands = new ArrayList<>(MarksVersion.of(LONGEST_NAME, marks, rates)
                .toCommands("b".repeat(256), OffsetDateTime.parse("2027-01-08T16:00:00-05:00")));
        PutAccounts.Builder accounts = new PutAccounts.Builder();
        for (int id = 1; accounts.tryAddAccount(new Account(id, "a", "")); ) {
            id++;
        }
        commands.add(accounts.takeCommand());
        commands.add(new CreateCut(LONGEST_NAME, LONGEST_NAME));
        commands.add(new MarkRead(1, new Selection.Rows("d".repeat(MarkRead.MAX_DESK_BYTES), 1, true)));
        commands.add(new MarkRead(
                1,
                new Selection.Accounts(List.of("k".repeat(MarkRead.MAX_KEY_BYTES - 2)), Selection.Accounts.Scope.ALL)));

        assertThat(commands).allMatch(RecordLimit::fitsRecord);
    }
}
