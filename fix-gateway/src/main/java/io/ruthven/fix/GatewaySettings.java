package io.ruthven.fix;

import io.ruthven.client.config.ConfigException;
import io.ruthven.protocol.command.FillId;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Function;
import quickfix.Acceptor;
import quickfix.ConfigError;
import quickfix.FileStoreFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.mina.ssl.SSLSupport;

/** A QuickFIX/J settings file with one session. The keys that start with {@code Ruthven} configure the mapping. */
public final class GatewaySettings {
    private static final String PREFIX = "Ruthven";
    private static final List<String> TLS_STORE_KEYS =
            List.of(SSLSupport.SETTING_KEY_STORE_NAME, SSLSupport.SETTING_TRUST_STORE_NAME);

    final SessionSettings sessionSettings;
    final SessionID sessionId;
    final boolean isAcceptor;
    final int source;
    final List<Integer> fillIdTags;
    final int accountTag;
    final int symbolTag;
    final int legSymbolTag;
    final int legQuantityTag;
    final int originalTradeDateTag;
    final MultilegMode multilegMode;
    final Optional<ZoneId> tradeDateZone;
    final Optional<Path> accountMapFile;
    final Optional<Path> symbolMapFile;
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
        storeDirectory = readRequired(FileStoreFactory.SETTING_FILE_STORE_PATH, file::resolveSibling);
        source = readRequired("RuthvenSource", text -> parseInteger(text, FillId.MAX_SOURCE));
        fillIdTags = readOptional("RuthvenFillIdTags", GatewaySettings::parseFillIdTags)
                .orElse(List.of(Tags.EXEC_ID, Tags.SIDE));
        accountTag = readTag("RuthvenAccountTag", Tags.ACCOUNT);
        symbolTag = readTag("RuthvenSymbolTag", Tags.SYMBOL);
        legSymbolTag = readTag("RuthvenLegSymbolTag", Tags.LEG_SYMBOL);
        legQuantityTag = readTag("RuthvenLegQuantityTag", Tags.LEG_QTY);
        originalTradeDateTag = readTag("RuthvenOriginalTradeDateTag", Tags.TRADE_DATE);
        multilegMode = readOptional("RuthvenMultileg", GatewaySettings::parseMultilegMode)
                .orElse(MultilegMode.UNSET);
        tradeDateZone = readOptional("RuthvenTradeDateZone", ZoneId::of);
        accountMapFile = readOptional("RuthvenAccountMap", file::resolveSibling);
        symbolMapFile = readOptional("RuthvenSymbolMap", file::resolveSibling);
        checkUnreadKeys();
        applySessionDefaults();
        if (isAcceptor) {
            secureAcceptor();
        }
    }

    /** Reads {@code file}, or throws {@link ConfigException} with the key and value at fault. */
    public static GatewaySettings load(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return new GatewaySettings(file, new SessionSettings(input));
        } catch (ConfigError e) {
            throw new ConfigException(file + ": " + e.getMessage());
        }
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
        for (String key : List.of(
                Session.SETTING_RESET_ON_LOGON,
                Session.SETTING_RESET_ON_LOGOUT,
                Session.SETTING_RESET_ON_DISCONNECT,
                Session.SETTING_RESET_ON_ERROR)) {
            if ("Y".equals(unread.getProperty(key))) {
                throw createError(key + "=Y would discard reports that the cluster has not acknowledged");
            }
        }
    }

    private void applySessionDefaults() {
        sessionSettings.setString(sessionId, FileStoreFactory.SETTING_FILE_STORE_PATH, storeDirectory.toString());
        setDefault(FileStoreFactory.SETTING_FILE_STORE_SYNC, "Y");
        setDefault(Session.SETTING_USE_DATA_DICTIONARY, "N");
        // Reports wait in the socket while the cluster is unavailable, and must not be rejected for their age.
        setDefault(Session.SETTING_CHECK_LATENCY, "N");
        for (String key : TLS_STORE_KEYS) {
            readOptional(key, file::resolveSibling)
                    .ifPresent(store -> sessionSettings.setString(sessionId, key, store.toString()));
        }
    }

    /** By default QuickFIX/J listens on every interface, and admits anyone who knows the session's CompIDs. */
    private void secureAcceptor() throws ConfigError {
        setDefault(Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, "127.0.0.1");
        setDefault(SSLSupport.SETTING_ENABLED_PROTOCOLS, "TLSv1.3");
        String host = sessionSettings.getString(sessionId, Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS);
        InetAddress address = new InetSocketAddress(host, 0).getAddress();
        if (address != null && address.isLoopbackAddress()) {
            return;
        }
        String problem =
                Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS + "=" + host + " is off loopback and requires mutual TLS; set ";
        for (String key : List.of(SSLSupport.SETTING_USE_SSL, SSLSupport.SETTING_NEED_CLIENT_AUTH)) {
            if (!"Y".equals(unread.getProperty(key))) {
                throw createError(problem + key + "=Y");
            }
        }
        for (String key : TLS_STORE_KEYS) {
            if (!sessionSettings.isSetting(sessionId, key)) {
                throw createError(problem + key);
            }
        }
    }

    private void setDefault(String key, String value) {
        sessionSettings.setString(sessionId, key, unread.getProperty(key, value));
    }

    private int readTag(String key, int defaultTag) {
        return readOptional(key, text -> parseInteger(text, Integer.MAX_VALUE)).orElse(defaultTag);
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

    private static MultilegMode parseMultilegMode(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "legs" -> MultilegMode.LEGS;
            case "summary" -> MultilegMode.SUMMARY;
            case "group" -> MultilegMode.GROUP;
            default -> throw new IllegalArgumentException("expected legs, summary or group");
        };
    }

    private static List<Integer> parseFillIdTags(String text) {
        List<Integer> tags = Arrays.stream(text.split(",", -1))
                .map(tag -> parseInteger(tag.strip(), Integer.MAX_VALUE))
                .toList();
        if (!tags.contains(Tags.EXEC_ID)) {
            throw new IllegalArgumentException("expected a list that includes " + Tags.EXEC_ID);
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
