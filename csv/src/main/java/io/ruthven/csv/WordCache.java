package io.ruthven.csv;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The spellings of one column's recent words. A word is a value up to its first digit, so that sides, venues and even prefixed IDs allocate nothing. */
final class WordCache {
    private static final int SLOT_COUNT = 256;
    private static final int MAX_WORD_LENGTH = 24;

    /** A capital after a small letter starts a word, as in TradeCancelled. */
    private static final Pattern LETTERS = Pattern.compile("\\p{L}(?:(?!(?<=\\p{Ll})\\p{Lu})\\p{L})*+");

    static final class Word {
        final String text;
        final String lowerCaseText;
        final String keyword;
        final List<String> words;
        private final char[] characters;

        private Word(char[] characters) {
            this.characters = characters;
            text = new String(characters);
            lowerCaseText = text.toLowerCase(Locale.ROOT);
            keyword = extractKeyword(characters);
            words = splitWords(text);
        }
    }

    private final RowBuffer row;
    private final int fieldIndex;
    private final @Nullable Word[] words = new Word[SLOT_COUNT];

    /** Several checks ask for the word of one row. */
    private @Nullable Word currentWord;

    private long currentLineNumber;

    WordCache(RowBuffer row, int fieldIndex) {
        this.row = row;
        this.fieldIndex = fieldIndex;
    }

    /** Returns the word of the current row, whose value must not be empty. */
    Word getWord() {
        if (currentWord == null || currentLineNumber != row.getLineNumber()) {
            currentLineNumber = row.getLineNumber();
            int offset = row.getOffset(fieldIndex);
            currentWord = findWord(
                    row.getCharacters(), offset, offset + Math.min(MAX_WORD_LENGTH, row.getLength(fieldIndex)));
        }
        return currentWord;
    }

    private Word findWord(char[] characters, int start, int limit) {
        int hash = 0;
        int end = start;
        while (end < limit && !Character.isDigit(characters[end])) {
            hash = 31 * hash + characters[end++];
        }
        int slot = hash & (SLOT_COUNT - 1);
        Word word = words[slot];
        if (word == null || !Arrays.equals(characters, start, end, word.characters, 0, word.characters.length)) {
            word = new Word(Arrays.copyOfRange(characters, start, end));
            words[slot] = word;
        }
        return word;
    }

    static List<String> splitWords(String text) {
        return LETTERS.matcher(text)
                .results()
                .map(match -> match.group().toLowerCase(Locale.ROOT))
                .toList();
    }

    private static String extractKeyword(char[] characters) {

        StringBuilder letters = new StringBuilder(characters.length);
        for (char character : characters) {
            if (Character.isLetter(character)) {
                letters.append(Character.toLowerCase(character));
            }
        }
        return letters.toString();
    }
}
