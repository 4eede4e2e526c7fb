package io.ruthven.csv;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One column's value in the current row of a {@link CsvInput}. Every getter refuses an empty value. */
public final class CsvField implements InputField {
    private static final int MAX_QUOTED_LENGTH = 80;
    private static final int MAX_FAST_INT_DIGITS = 9;

    private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("\\d([.,]\\d+[Ee]\\+?|[Ee]\\+)\\d{1,3}");
    private static final Predicate<String> IS_FLOAT_INTEGER =
            Pattern.compile("\\d+[.,]00?").asMatchPredicate();
    private static final Predicate<String> IS_FLOAT_INTEGER_OR_TOTAL = IS_FLOAT_INTEGER.or(RowStructure::isTotalLabel);
    /** Treasuries are quoted in 32nds and their options in 64ths, with an optional digit for a further fraction. */
    private static final Pattern FRACTIONAL_PRICE =
            Pattern.compile("[-+(\u2212]?\\d{1,3}['\u2019-]([0-5]\\d|6[0-3])[\\d+]?[-)]?");

    /** What databases, data frames and spreadsheets write instead of a value. */
    private static final Set<String> MISSING_VALUE_MARKERS = Set.of(
            "- null none nan nat undefined na n/a <na> \\n #n/a #ref! #value! #name? #div/0! #num! #null!".split(" "));

    private static final Set<String> MARKER_SYMBOLS = Set.of("NA", "NAN", "NAT");

    private final CsvInput input;
    private final ColumnSelection.Source source;
    private final CsvColumn.Type type;
    private final @Nullable CsvField synonym;
    private final RowBuffer row;
    private final int index;
    private final String normalizedName;
    private final KeyKind keyKind;
    private final NumberParser numberParser;
    private Predicate<String> currencySignCheck;
    private @Nullable DateParser dateParser;
    private @Nullable ToIntFunction<InputField> lastResolver;
    private long resolvedLineNumber;
    private int resolvedId;

    CsvField(CsvInput input, ColumnSelection.Source source, CsvColumn.Type type, @Nullable CsvField synonym) {
        this.input = input;
        this.source = source;
        this.type = type;
        this.synonym = synonym;
        currencySignCheck = input::acceptsCurrencySign;
        normalizedName = CsvColumn.normalizeName(source.name());
        KeyKind headerKind = KeyKind.classifyHeader(normalizedName);
        // "Account #" means "Account Number".
        keyKind = headerKind == KeyKind.ID_OR_NAME && source.name().endsWith("#") ? KeyKind.NAME : headerKind;
        String constant = source.constant();
        row = constant == null ? input.getRow() : RowBuffer.ofValue(constant);
        index = constant == null ? source.index() : 0;
        // A constant is no evidence of the file's decimal separator.
        numberParser = constant == null ? input.getNumberParser() : new NumberParser(null, true, Optional::empty);
    }

    @Override
    public boolean isPresent() {
        return index != Header.ABSENT;
    }

    @Override
    public String getNormalizedName() {
        return normalizedName;
    }

    @Override
    public KeyKind getKeyKind() {
        return keyKind;
    }

    @Override
    public @Nullable CsvField getSynonym() {
        return synonym;
    }

    @Override
    public boolean hasExactIds() {
        return input.getOptions().exactIds();
    }

    /** Returns the index in {@link CsvInput#getColumnNames}, or a negative number for an absent column or a constant. */
    public int getIndex() {
        return source.index();
    }

    /** Replaces {@link CsvInput#acceptCurrencySigns} for this field. */
    public void acceptCurrencySigns(Predicate<String> check) {
        currencySignCheck = check;
    }

    public String getQuotedHeader() {
        return quoteValue(getHeader());
    }

    @Override
    public boolean isEmpty() {
        return row.getLength(index) == 0;
    }

    @Override
    public int resolveId(ToIntFunction<InputField> resolver) {
        if (resolvedLineNumber != getLineNumber() || !resolver.equals(lastResolver)) {
            resolvedId = resolver.applyAsInt(this);
            resolvedLineNumber = getLineNumber();
            lastResolver = resolver;
        }
        return resolvedId;
    }

    @Override
    public boolean hasText(String text) {
        return !isEmpty() && row.hasText(index, text);
    }

    @Override
    public <T> T getChoice(Map<String, T> choices) {
        requireValue();
        String word = getTranslatedText();
        T choice = choices.get(word.toLowerCase(Locale.ROOT));
        // The sign of -1 is no punctuation.
        if (choice == null && !word.isEmpty() && !NumberParser.isNumber(word)) {
            choice = choices.get(CsvColumn.normalizeName(word));
        }
        if (choice == null) {
            throw createError((source.translations().containsKey(getRawText().toLowerCase(Locale.ROOT))
                            ? "the mapping gives this word the meaning " + quoteValue(word) + "; "
                            : "")
                    + "expected one of: " + String.join(", ", new TreeSet<>(choices.keySet()))
                    + input.getMappingRemedy());
        }
        return choice;
    }

    /** Returns the fraction of the whole column's non-empty values that match. It scans once per {@code predicate} instance. */
    public double computeShare(Predicate<String> predicate) {
        return input.getScanner().computeShare(source.index(), predicate);
    }

    /** Returns the unchecked text, which may be empty. */
    public String getRawText() {
        return row.getString(index);
    }

    /** Returns the meaning that the mapping gives the value, or else {@link #getRawText}. */
    public String getTranslatedText() {
        return getTranslatedText(row);
    }

    String getTranslatedText(RowBuffer fileRow) {
        String text = (source.constant() == null ? fileRow : row).getString(index);
        return source.translations().isEmpty()
                ? text
                : source.translations().getOrDefault(text.toLowerCase(Locale.ROOT), text);
    }

    @Override
    public String getIdText() {
        return getUnalteredText(Set.of());
    }

    /** Does {@link #getIdText} for a name, which may be one of the symbols that are spelled like a missing value. */
    public String getNameText() {
        return getUnalteredText(MARKER_SYMBOLS);
    }

    /** Refuses what a database, a data frame or a spreadsheet writes instead of a value. */
    public void refuseMissingValueMarker() {
        if (isMissingValueMarker()) {
            throw createError(
                    "this marks a missing value; supply the value, leave the cell empty, or pass --exact-ids if the value is spelled that way");
        }
    }

    public boolean isMissingValueMarker() {
        return !isEmpty() && isMissingValueMarker(getText());
    }

    private boolean isMissingValueMarker(String text) {
        return MISSING_VALUE_MARKERS.contains(text.toLowerCase(Locale.ROOT)) && !hasExactIds();
    }

    private String getUnalteredText(Set<String> acceptedMarkers) {
        String text = getText();
        if (isMissingValueMarker(text) && !acceptedMarkers.contains(text)) {
            throw createError(
                    "this marks a missing value, and rows that share it would count as one; supply the ID, or pass --exact-ids if the ID is spelled that way");
        }
        if (text.endsWith("\"") && (text.startsWith("\"") || text.startsWith("=\"")) && !hasExactIds()) {
            throw createError(
                    "the quotation marks would become part of this ID; remove the space or = before them, or pass --exact-ids if the ID is spelled that way");
        }
        if (CsvOutput.isEscapedFormula(text) && !hasExactIds()) {
            throw createError(
                    "an export has added the apostrophe, which would become part of this ID; export with --verbatim, or pass --exact-ids if the ID is spelled that way");
        }
        if ((text.indexOf('+') >= 0 || text.indexOf('.') == 1 || text.indexOf(',') == 1)
                && !hasExactIds()
                && SCIENTIFIC_NOTATION.matcher(text).matches()) {
            throw createError("a spreadsheet has rounded this ID; format the column as text and export it again");
        }
        if (text.endsWith("0")
                && (text.indexOf('.') > 0 || text.indexOf(',') > 0)
                && !hasExactIds()
                && IS_FLOAT_INTEGER.test(text)
                && computeShare(IS_FLOAT_INTEGER_OR_TOTAL) == 1) {
            throw createError(
                    "every ID of this column has a zero fraction, as after a conversion to floating point; export the column as text, or pass --exact-ids if the IDs are spelled that way");
        }
        return text;
    }

    /** Returns the trimmed text in Unicode normalization form C, with no-break spaces as spaces. Refuses control characters and invalid UTF-8. */
    @Override
    public String getText() {
        requireValue();
        String text = row.getString(index);
        boolean ascii = true;
        for (int i = 0; i < text.length(); i++) {
            char character = text.charAt(i);
            if (character < ' ' || character > '~') {
                if (character == '\ufffd') {
                    throw createError("the text is not valid UTF-8; save the file as CSV UTF-8");
                }
                if (Character.isISOControl(character)) {
                    throw createError("the text contains a line break or another control character");
                }
                ascii = false;
            }
        }
        return ascii ? text : normalizeText(text);
    }

    /** Spells {@code text} as {@link #getText} would. */
    public static String normalizeText(String text) {
        return Normalizer.normalize(text.replace('\u00a0', ' '), Normalizer.Form.NFC);
    }

    @Override
    public BigDecimal getDecimal() {
        requireValue();
        BigDecimal value =
                numberParser.parsePlainNumber(row.getCharacters(), row.getOffset(index), row.getLength(index));
        return value != null ? value : parseFormattedNumber(row.getString(index));
    }

    @Override
    public int getInt(int minimum, int maximum) {
        int digits = parseDigits();
        if (digits >= 0 && digits >= minimum && digits <= maximum) {
            return digits;
        }
        BigDecimal value = getDecimal();
        if (value.stripTrailingZeros().scale() > 0
                || value.compareTo(BigDecimal.valueOf(minimum)) < 0
                || value.compareTo(BigDecimal.valueOf(maximum)) > 0) {
            throw createError("expected an integer from " + minimum + " to " + maximum);
        }
        return value.intValue();
    }

    /** Returns whether a currency sign or code accompanies the number. */
    public boolean hasCurrencySign() {
        requireValue();
        char[] characters = row.getCharacters();
        for (int i = row.getOffset(index), end = i + row.getLength(index); i < end; i++) {
            // The digits, signs and separators of a plain number are all in this range.
            if (characters[i] < '+' || characters[i] > '9') {
                return CurrencySign.findSign(row.getString(index)).isPresent();
            }
        }
        return false;
    }

    /** Returns whether the value is spelled as a number, under either decimal separator. */
    @Override
    public boolean isNumber() {
        return parseDigits() >= 0 || NumberParser.isNumber(row.getString(index));
    }

    @Override
    public boolean isFormattedNumber() {
        return parseDigits() < 0 && isNumber() && !getText().chars().allMatch(Character::isDigit);
    }

    /** The date of a time of day depends on a zone, which the user must state. */
    @Override
    public LocalDate getDate() {
        requireValue();
        ZoneId dateZone = input.getDateZone();
        Timestamp timestamp = dateZone == null ? null : findTimestamp().orElse(null);
        if (dateZone != null && timestamp != null) {
            return LocalDate.ofInstant(toInstant(timestamp), dateZone);
        }
        try {
            return getDateParser().parseDate(row.getCharacters(), row.getOffset(index), row.getLength(index));
        } catch (IllegalArgumentException e) {
            throw findTimestamp().isEmpty()
                    ? createError(e)
                    : createError(
                            "the date of a time depends on the market's zone; pass --time-zone, such as"
                                    + " America/New_York, and also --date-zone if the times are written in another zone than the market's");
        }
    }

    /** Returns the value if it has a time of day. */
    public Optional<Timestamp> findTimestamp() {
        try {
            return Timestamp.parseText(
                    getText(), date -> getDateParser().parseDate(date.toCharArray(), 0, date.length()));
        } catch (IllegalArgumentException e) {
            throw createError(e);
        }
    }

    private DateParser getDateParser() {
        if (dateParser == null) {
            dateParser = input.createDateParser(source.index());
        }
        return dateParser;
    }

    @Override
    public Instant getInstant() {
        return toInstant(findTimestamp()
                .orElseThrow(() -> createError("expected a time with a UTC offset, such as 2024-01-31T14:30:00.25Z")));
    }

    private Instant toInstant(Timestamp timestamp) {
        return timestamp
                .findTime(input.getTimeZone())
                .map(OffsetDateTime::toInstant)
                .orElseThrow(
                        () -> createError("expected a time with a UTC offset, or --time-zone for times without one"));
    }

    /** Creates an error that names the file, the line, this field and its value. */
    @Override
    public CsvException createError(String problem) {
        return new CsvException(input.getFileName() + ", line " + input.getLineNumber() + ", field " + getHeader()
                + ", value " + quoteValue(row.getString(index)) + ": " + problem);
    }

    /** Like {@link #createError(String)}, with the message of a failed validation. */
    public CsvException createError(RuntimeException cause) {
        return createError(String.valueOf(cause.getMessage()));
    }

    long getLineNumber() {
        return input.getLineNumber();
    }

    /** Quotes a value for a message: truncated, and with control characters escaped so that a terminal shows them. */
    static String quoteValue(String value) {
        StringBuilder quoted = new StringBuilder("'");
        value.codePoints()
                .limit(MAX_QUOTED_LENGTH)
                .forEach(codePoint -> quoted.append(
                        Character.isISOControl(codePoint)
                                ? String.format("\\x%02x", codePoint)
                                : Character.toString(codePoint)));
        return quoted.append(value.length() > MAX_QUOTED_LENGTH ? "...'" : "'").toString();
    }

    /** Returns the value if it consists of up to nine ASCII digits, else -1. */
    private int parseDigits() {
        requireValue();
        int length = row.getLength(index);
        if (length > MAX_FAST_INT_DIGITS) {
            return -1;
        }
        char[] characters = row.getCharacters();
        int value = 0;
        for (int i = row.getOffset(index), end = i + length; i < end; i++) {
            if (characters[i] < '0' || characters[i] > '9') {
                return -1;
            }
            value = value * 10 + characters[i] - '0';
        }
        return value;
    }

    /** Returns the header as the file spells it. */
    public String getHeader() {
        return source.index() == Header.ABSENT
                ? source.name()
                : input.getColumnNames().get(source.index());
    }

    private BigDecimal parseFormattedNumber(String text) {
        String sign = CurrencySign.findSign(text).orElse(null);
        if (sign != null && !currencySignCheck.test(sign)) {
            throw createError("the currency " + sign + " is not that of the row's instrument");
        }
        String number = sign == null ? text : CurrencySign.removeSign(text);
        if (type != CsvColumn.Type.AMOUNT && FRACTIONAL_PRICE.matcher(number).matches()) {
            throw createError(
                    "this may be a price in 32nds or 64ths; write it as a decimal without a thousands separator, such as 110.5 for 110'160");
        }
        try {
            return numberParser.parseNumber(number);
        } catch (IllegalArgumentException e) {
            throw createError(e);
        }
    }

    private void requireValue() {
        if (isEmpty()) {
            throw createError(
                    isPresent()
                            ? "a value is required; to skip the rows without one, pass --skip-rows "
                                    + quoteValue(getHeader() + "=")
                            : "this row needs the column, which the header lacks");
        }
    }
}
