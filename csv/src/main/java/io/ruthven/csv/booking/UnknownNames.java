package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;

/** Has the log decide a trade with an unknown name, because its date, its identity and an earlier attempt take precedence. */
public final class UnknownNames {
    private static final int PLACEHOLDER_ID = Integer.MAX_VALUE;

    private UnknownNames() {}

    /** Returns a fill with the identity in {@code fields}. Its quantity is zero, so it never applies. */
    public static Fill createPlaceholder(Function<CsvColumn, InputField> fields, FieldResolver resolver) {
        List<InputField> identity =
                FillParser.IDENTITY_COLUMNS.stream().map(fields).toList();
        FillId id = new FillId(
                identity.get(0).getDate(),
                identity.get(1).getInt(1, FillId.MAX_SOURCE),
                identity.get(2).getIdText());
        InputField account = fields.apply(ReferenceIndex.ACCOUNT_COLUMN);
        int accountId = ReferenceIndex.isStated(account) ? resolver.accounts().findId(account) : ReferenceIndex.UNKNOWN;
        return Fill.of(
                id,
                accountId == ReferenceIndex.UNKNOWN ? PLACEHOLDER_ID : accountId,
                PLACEHOLDER_ID,
                BigDecimal.ZERO,
                BigDecimal.ZERO);
    }

    /** Returns the trade's result, given that of its placeholder. {@code nameReason} is {@code NONE} if it needed none. */
    public static Result convertResult(Result result, Reason nameReason) {
        if (nameReason == Reason.NONE || result.reason() == Reason.FORBIDDEN) {
            return result;
        }
        return switch (result.status()) {
            case REJECTED -> Result.ofRejected(nameReason);
            // The identity is booked, perhaps by this trade before the name changed.
            case CONFLICT -> new Result(Status.UNKNOWN, result.position(), nameReason);
            default -> result;
        };
    }
}
