package io.ruthven.protocol.command;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class MarkReadTest {
    @Test
    void markerThatExceedsAHistoryRecordDoesNotDecode() {
        assertMalformed(
                CommandType.MARK_LOOKUP,
                new Selection.Accounts(Collections.nCopies(400, "ten digits"), Selection.Accounts.Scope.ONLY_KEYS));
        assertMalformed(CommandType.MARK_READ, new Selection.Rows("d".repeat(2000), 0, false));
    }

    private static void assertMalformed(CommandType type, Selection selection) {
        ByteWriter body = new ByteWriter().writeLong(1);
        selection.encode(body);
        assertThatThrownBy(() -> type.decodeBody(new ByteReader(body.toByteArray())))
                .isInstanceOf(MalformedDataException.class);
    }
}
