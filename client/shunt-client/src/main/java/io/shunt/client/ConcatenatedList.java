package io.shunt.client;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** An immutable view of a few lists in sequence, which reads an element only when it is asked for. */
final class ConcatenatedList<T> extends AbstractList<T> implements RandomAccess {
    private final List<List<T>> lists;
    private final int size;

    ConcatenatedList(List<List<T>> lists) {
        this.lists = lists;
        size = lists.stream().mapToInt(List::size).sum();
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public T get(int index) {
        int offset = Objects.checkIndex(index, size);
        int listIndex = 0;
        while (offset >= lists.get(listIndex).size()) {
            offset -= lists.get(listIndex++).size();
        }
        return lists.get(listIndex).get(offset);
    }
}
