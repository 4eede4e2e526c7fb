package io.ruthven.fix;

import io.ruthven.client.config.ConfigException;
import io.ruthven.client.file.LocalPaths;
import io.ruthven.protocol.command.FillId;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import quickfix.ConfigError;
import quickfix.FileStoreFactory;
import quickfix.FileUtil;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;

/** A QuickFIX/J settings file with one session. The keys that start with {@code Ruthven} configure the mapping. */
public final class GatewaySettings {
    private static final String PREFIX = "Ruthven";
    private static final int MAX_PORT = 65_535;
    private static final int DEFAULT_LOGON_TIMEOUT_SECONDS = 10;

    private static final int DEFAULT_RESEND_TIMEOUT_SECONDS = 5;

    /** CME rejects a ResendRequest for more messages. */
    private static final int DEFAULT_RESEND_CHUNK_SIZE = 2500;

    /** The values with which QuickFIX/J does not request missed reports, or accepts another counterparty's. */
    private static final Map<String, Boolean> UNSAFE_VALUES = Map.of(
            Session.SETTING_RESET_ON_LOGON,
            true,
            Session.SETTING_RESET_ON_LOGOUT,
            true,
            Session.SETTING_RESET_ON_DISCONNECT,
            true,
            Session.SETTING_RESET_ON_ERROR,
            true,
            Session.SETTING_VALIDATE_SEQUENCE_NUMBERS,
            false,
            Session.SETTING_CHECK_COMP_ID,
            false);

    final SessionSettings sessionSettings;
    final SessionID sessionId;
    final boolean isAcceptor;
    final int logonTimeoutSeconds;
    final int resendTimeoutSeconds;
    final int resendChunkSize;
    final int source;
    final Optional<FillIdRecipe> recipe;
    final Optional<DateFinisher.FinishTime> finishTime;
    final int accountTag;
    final int executionIdLength;
    final Set<Integer> ignoredTags;
    final InstrumentKey instrumentKey;
    final InstrumentKey legKey;
    final Optional<Integer> legQuantityTag;
    final LegSideMode legSideMode;
    final int originalTradeDateTag;
    final MultilegMode multilegMode;
    final Optional<ZoneId> tradeDateZone;
    final Optional<Path> accountMapFile;
    final Optional<Path> symbolMapFile;
    final boolean checksCurrency;
    final boolean validatesChecksum;
    final boolean trustsGapFills;
    final boolean trustsLogout;
    final boolean checksHostName;
    final boolean allowsPlaintext;
    final Optional<InetSocketAddress> metricsAddress;
    final Path storeDirectory;

    private final Path file;

    /** Parsing removes each key that it reads, so that the unknown ones remain. */
    private final Properties unread = new Properties();

    private GatewaySettings(Path file, SessionSettings sessionSettings) throws ConfigError {
        this.file = file;
        this.sessionSettings = sessionSettings;
        if (sessionSettings.size() != 1) {
            throw createError("expected one [SESSION] section, found " + sessionSettings.size());
        }
        sessionId = sessionSettings.sectionIterator().next();
        unread.putAll(sessionSettings.getSessionProperties(sessionId, true));
        isAcceptor =
                readRequired(SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE::equals);
        storeDirectory = readRequired(FileStoreFactory.SETTING_FILE_STORE_PATH, this::resolvePath);
        logonTimeoutSeconds = readOptional(Session.SETTING_LOGON_TIMEOUT, text -> parseInteger(text, Integer.MAX_VALUE))
                .orElse(DEFAULT_LOGON_TIMEOUT_SECONDS);
        resendTimeoutSeconds = readOptional("RuthvenResendTimeout", text -> parseInteger(text, Integer.MAX_VALUE))
                .orElse(DEFAULT_RESEND_TIMEOUT_SECONDS);
        resendChunkSize = readOptional(
                        Session.SETTING_RESEND_REQUEST_CHUNK_SIZE,
                        text -> text.equals("0") ? Integer.MAX_VALUE : parseInteger(text, Integer.MAX_VALUE))
                .orElse(DEFAULT_RESEND_CHUNK_SIZE);
        source = readRequired("RuthvenSource", text -> parseInteger(text, FillId.MAX_SOURCE));
        recipe = readOptional("RuthvenFillIdTags", FillIdRecipe::parse);
        finishTime = readOptional("RuthvenFinishTime", DateFinisher.FinishTime::parse);
        accountTag = readTag("RuthvenAccountTag", Tags.ACCOUNT);
        executionIdLength = readOptional("RuthvenExecIdLength", text -> parseInteger(text, FillId.MAX_TEXT_LENGTH))
                .orElse(Integer.MAX_VALUE);
        if (executionIdLength != Integer.MAX_VALUE
                && Collections.disjoint(
                        recipe.orElse(FillIdRecipe.SIDE_CODES).parts(), List.of(Tags.ORDER_ID, Tags.SECURITY_ID))) {
            throw createError(
                    "RuthvenExecIdLength needs tag 37 or 48 in RuthvenFillIdTags, because a shortened ExecID is not unique");
        }
        ignoredTags = readOptional("RuthvenIgnoredTags", GatewaySettings::parseIgnoredTags)
                .orElse(Set.of());
        Optional<List<Integer>> qualifierTags =
                readOptional("RuthvenInstrumentTags", text -> text.equals("none") ? List.of() : parseTags(text));
        instrumentKey = readInstrumentKey("RuthvenSymbolTag", Tags.SYMBOL, qualifierTags);
        legKey = readInstrumentKey("RuthvenLegSymbolTag", Tags.LEG_SYMBOL, qualifierTags);
        legQuantityTag = readOptional("RuthvenLegQuantityTag", GatewaySettings::parseTag);
        legSideMode = readChoice(
                "RuthvenLegSides",
                Map.of("executed", LegSideMode.EXECUTED, "defined", LegSideMode.DEFINED),
                LegSideMode.UNSET);
        originalTradeDateTag = readTag("RuthvenOriginalTradeDateTag", Tags.ORIG_TRADE_DATE);
        multilegMode = readChoice(
                "RuthvenMultileg",
                Map.of("legs", MultilegMode.LEGS, "summary", MultilegMode.SUMMARY, "group", MultilegMode.GROUP),
                MultilegMode.UNSET);
        checksCurrency = readFlag("RuthvenCheckCurrency", true);
        validatesChecksum = readFlag(Session.SETTING_VALIDATE_CHECKSUM, true);
        trustsGapFills = readFlag("RuthvenTrustGapFills", false);
        trustsLogout = readFlag("RuthvenTrustLogout", false);
        if (trustsLogout && readFlag(Session.SETTING_NON_STOP_SESSION, false)) {
            throw createError("RuthvenTrustLogout=Y is refused with NonStopSession=Y, because nothing then shows that a"
                    + " Logout is final; remove it, or replace NonStopSession with the venue's StartTime and EndTime");
        }
        allowsPlaintext = readFlag("RuthvenAllowPlaintext", false);
        checksHostName = readFlag("RuthvenCheckHostName", true);
        String metricsHost =
                readOptional("RuthvenMetricsHost", Function.identity()).orElse(TransportSecurity.LOOPBACK_HOST);
        metricsAddress = readOptional(
                "RuthvenMetricsPort", text -> new InetSocketAddress(metricsHost, parseInteger(text, MAX_PORT)));
        tradeDateZone = readOptional("RuthvenTradeDateZone", ZoneId::of);
        accountMapFile = readOptional("RuthvenAccountMap", this::resolvePath);
        symbolMapFile = readOptional("RuthvenSymbolMap", this::resolvePath);
        checkUnreadKeys();
        applySessionDefaults();
        new TransportSecurity(this).secureSession();
    }

    /** Reads {@code file}, or throws {@link ConfigException} with the key and value at fault. */
    public static GatewaySettings load(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return new GatewaySettings(file, new SessionSettings(input));
        } catch (ConfigError e) {
            throw new ConfigException(file + ": " + e.getMessage());
        }
    }

    /** Returns the path of a file of this session in the store. */
    Path getSessionPath(String suffix) {
        return storeDirectory.resolve(FileUtil.sessionIdFileName(sessionId) + "." + suffix);
    }

    ConfigException createError(String problem) {
        return new ConfigException(file + ": " + problem);
    }

    private void checkUnreadKeys() {
        for (String key : unread.stringPropertyNames()) {
            if (key.regionMatches(true, 0, PREFIX, 0, PREFIX.length())) {
                throw createError("unknown setting " + key);
            }
        }
        UNSAFE_VALUES.forEach((key, unsafeValue) -> {
            if (readFlag(key, !unsafeValue) == unsafeValue) {
                throw createError(key + "=" + (unsafeValue ? "Y" : "N")
                        + " is refused, because it can lose or misattribute reports");
            }
        });
    }

    private void applySessionDefaults() {
        sessionSettings.setString(sessionId, FileStoreFactory.SETTING_FILE_STORE_PATH, storeDirectory.toString());
        // The session layer sees only the header of a report, and sends nothing that could be resent.
        sessionSettings.setBool(sessionId, Session.SETTING_USE_DATA_DICTIONARY, false);
        sessionSettings.setBool(sessionId, Session.SETTING_PERSIST_MESSAGES, false);
        // A burst of reports waits in the socket, and their age must not end the session.
        setDefault(Session.SETTING_CHECK_LATENCY, "N");
        setDefault(Session.SETTING_RESEND_REQUEST_CHUNK_SIZE, Integer.toString(DEFAULT_RESEND_CHUNK_SIZE));
        // A rejected message does not complete its chunk, so the next one would not be requested.
        setDefault(Session.SETTING_REQUIRES_ORIG_SENDING_TIME, "N");
        for (String key : TransportSecurity.STORE_KEYS) {
            readOptional(key, this::resolvePath)
                    .ifPresent(store -> sessionSettings.setString(sessionId, key, store.toString()));
        }
    }

    void setDefault(String key, String value) {
        if (!sessionSettings.isSetting(sessionId, key)) {
            sessionSettings.setString(sessionId, key, value);
        }
    }

    /** Another tag than the standard symbol, such as SecurityID, identifies an instrument without qualifiers. */
    private InstrumentKey readInstrumentKey(String key, int standardTag, Optional<List<Integer>> qualifierTags) {
        int tag = readTag(key, standardTag);
        return qualifierTags.isEmpty() && tag == standardTag
                ? InstrumentKey.createDefault(tag, ignoredTags)
                : new InstrumentKey(tag, qualifierTags.orElse(List.of()), Set.of());
    }

    private int readTag(String key, int defaultTag) {
        return readOptional(key, GatewaySettings::parseTag).orElse(defaultTag);
    }

    private boolean readFlag(String key, boolean defaultValue) {
        return readChoice(key, Map.of("Y", true, "N", false), defaultValue);
    }

    private <T> T readChoice(String key, Map<String, T> choices, T defaultValue) {
        Map<String, T> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        values.putAll(choices);
        return readOptional(
                        key,
                        text -> Optional.ofNullable(values.get(text))
                                .orElseThrow(() -> new IllegalArgumentException("expected one of " + values.keySet())))
                .orElse(defaultValue);
    }

    private <T> T readRequired(String key, Function<String, T> parser) {
        return readOptional(key, parser).orElseThrow(() -> createError("setting " + key + " is missing"));
    }

    private <T> Optional<T> readOptional(String key, Function<String, T> parser) {
        String text = (String) unread.remove(key);
        try {
            return Optional.ofNullable(text).map(String::strip).map(parser);
        } catch (IllegalArgumentException | DateTimeException e) {
            throw createError(key + "=" + text + " is invalid: " + e.getMessage());
        }
    }

    private Path resolvePath(String text) {
        return file.resolveSibling(LocalPaths.parsePath(text));
    }

    static int parseTag(String text) {
        return parseInteger(text.strip(), Integer.MAX_VALUE);
    }

    private static List<Integer> parseTags(String text) {
        return Arrays.stream(text.split(",", -1)).map(GatewaySettings::parseTag).toList();
    }

    private static Set<Integer> parseIgnoredTags(String text) {
        Set<Integer> tags = Set.copyOf(parseTags(text));
        if (!ReportChecks.OPTIONAL_TAGS.containsAll(tags)) {
            throw new IllegalArgumentException("expected tags among " + ReportChecks.OPTIONAL_TAGS);
        }
        return tags;
    }

    private static int parseInteger(String text, int max) {
        int value = text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
        if (value < 1 || value > max) {
            throw new IllegalArgumentException("expected an integer from 1 to " + max);
        }
        return value;
    }
}
