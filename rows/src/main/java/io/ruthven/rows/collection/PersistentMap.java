package io.ruthven.rows.collection;

import java.util.AbstractCollection;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted map: an AVL tree whose updates copy one path. Keeping a reference is therefore a snapshot that any
 * thread may read.
 */
public final class PersistentMap<K extends Comparable<? super K>, V> {
    private final @Nullable Node<K, V> root;
    private final Collection<V> values = new Values();

    private record Node<K, V>(
            K key,
            V value,
            @Nullable Node<K, V> left,
            @Nullable Node<K, V> right,
            int height,
            int size) {
        Node<K, V> withChildren(@Nullable Node<K, V> newLeft, @Nullable Node<K, V> newRight) {
            int newHeight = 1 + Math.max(getHeight(newLeft), getHeight(newRight));
            return new Node<>(key, value, newLeft, newRight, newHeight, 1 + getSize(newLeft) + getSize(newRight));
        }
    }

    public PersistentMap() {
        this(null);
    }

    private PersistentMap(@Nullable Node<K, V> root) {
        this.root = root;
    }

    public int size() {
        return getSize(root);
    }

    public @Nullable V get(K key) {
        Node<K, V> node = findFloor(key);
        return node != null && key.compareTo(node.key) == 0 ? node.value : null;
    }

    /** Returns the value of the greatest key that is at most {@code key}. */
    public @Nullable V getFloor(K key) {
        Node<K, V> node = findFloor(key);
        return node == null ? null : node.value;
    }

    public PersistentMap<K, V> put(K key, V value) {
        return new PersistentMap<>(insertNode(root, key, value));
    }

    public PersistentMap<K, V> remove(K key) {
        return new PersistentMap<>(removeNode(root, key));
    }

    /** Returns the values in key order, as the same object on every call. */
    public Collection<V> values() {
        return values;
    }

    /**
     * Passes on, in key order, the values that only {@code older} or only this map has, compared by identity. It skips
     * the subtrees that the two share.
     */
    void visitUnsharedValues(PersistentMap<K, V> older, Consumer<V> olderConsumer, Consumer<V> newerConsumer) {
        Deque<Node<K, V>> olderStack = new ArrayDeque<>();
        Deque<Node<K, V>> newerStack = new ArrayDeque<>();
        pushSubtree(olderStack, older.root);
        pushSubtree(newerStack, root);
        while (!olderStack.isEmpty() || !newerStack.isEmpty()) {
            Node<K, V> olderNode = olderStack.peek();
            Node<K, V> newerNode = newerStack.peek();
            if (isShared(olderNode, newerNode)) {
                olderStack.pop();
                newerStack.pop();
            } else if (Math.max(getHeight(olderNode), getHeight(newerNode)) > 1) {
                expandSubtree(getHeight(olderNode) > getHeight(newerNode) ? olderStack : newerStack);
            } else if (newerNode == null || (olderNode != null && olderNode.key.compareTo(newerNode.key) <= 0)) {
                olderConsumer.accept(olderStack.pop().value);
            } else {
                newerConsumer.accept(newerStack.pop().value);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isShared(@Nullable Node<K, V> older, @Nullable Node<K, V> newer) {
        return older != null
                && newer != null
                && (older == newer
                        || (older.height == 1
                                && newer.height == 1
                                && older.value == newer.value
                                && older.key.compareTo(newer.key) == 0));
    }

    /** Replaces the top subtree with its left subtree, its own entry and its right subtree. */
    private void expandSubtree(Deque<Node<K, V>> stack) {
        Node<K, V> node = stack.pop();
        pushSubtree(stack, node.right);
        stack.push(node.withChildren(null, null));
        pushSubtree(stack, node.left);
    }

    private void pushSubtree(Deque<Node<K, V>> stack, @Nullable Node<K, V> subtree) {
        if (subtree != null) {
            stack.push(subtree);
        }
    }

    private @Nullable Node<K, V> findFloor(K key) {
        Node<K, V> floor = null;
        Node<K, V> node = root;
        while (node != null) {
            if (key.compareTo(node.key) < 0) {
                node = node.left;
            } else {
                floor = node;
                node = node.right;
            }
        }
        return floor;
    }

    private Node<K, V> insertNode(@Nullable Node<K, V> node, K key, V value) {
        if (node == null) {
            return new Node<>(key, value, null, null, 1, 1);
        }
        int order = key.compareTo(node.key);
        if (order == 0) {
            return new Node<>(key, value, node.left, node.right, node.height, node.size);
        }
        return order < 0
                ? balanceNode(node, insertNode(node.left, key, value), node.right)
                : balanceNode(node, node.left, insertNode(node.right, key, value));
    }

    private @Nullable Node<K, V> removeNode(@Nullable Node<K, V> node, K key) {
        if (node == null) {
            return null;
        }
        int order = key.compareTo(node.key);
        if (order != 0) {
            return order < 0
                    ? balanceNode(node, removeNode(node.left, key), node.right)
                    : balanceNode(node, node.left, removeNode(node.right, key));
        }
        Node<K, V> successor = node.right;
        if (successor == null) {
            return node.left;
        }
        while (successor.left != null) {
            successor = successor.left;
        }
        return balanceNode(successor, node.left, removeNode(node.right, successor.key));
    }

    /** Joins the entry of {@code parent} with two subtrees whose heights differ by at most 2. */
    private Node<K, V> balanceNode(Node<K, V> parent, @Nullable Node<K, V> left, @Nullable Node<K, V> right) {
        if (left != null && left.height > getHeight(right) + 1) {
            Node<K, V> inner = left.right;
            return inner == null || inner.height <= getHeight(left.left)
                    ? left.withChildren(left.left, parent.withChildren(inner, right))
                    : inner.withChildren(
                            left.withChildren(left.left, inner.left), parent.withChildren(inner.right, right));
        }
        if (right != null && right.height > getHeight(left) + 1) {
            Node<K, V> inner = right.left;
            return inner == null || inner.height <= getHeight(right.right)
                    ? right.withChildren(parent.withChildren(left, inner), right.right)
                    : inner.withChildren(
                            parent.withChildren(left, inner.left), right.withChildren(inner.right, right.right));
        }
        return parent.withChildren(left, right);
    }

    private static int getHeight(@Nullable Node<?, ?> node) {
        return node == null ? 0 : node.height;
    }

    private static int getSize(@Nullable Node<?, ?> node) {
        return node == null ? 0 : node.size;
    }

    private final class Values extends AbstractCollection<V> {
        @Override
        public int size() {
            return getSize(root);
        }

        @Override
        public Iterator<V> iterator() {
            return new InOrderIterator<>(root);
        }
    }

    private static final class InOrderIterator<K, V> implements Iterator<V> {
        private final Deque<Node<K, V>> stack = new ArrayDeque<>();

        InOrderIterator(@Nullable Node<K, V> root) {
            pushLeftPath(root);
        }

        @Override
        public boolean hasNext() {
            return !stack.isEmpty();
        }

        @Override
        public V next() {
            Node<K, V> node = stack.pop();
            pushLeftPath(node.right);
            return node.value;
        }

        private void pushLeftPath(@Nullable Node<K, V> subtree) {
            for (Node<K, V> node = subtree; node != null; node = node.left) {
                stack.push(node);
            }
        }
    }
}
