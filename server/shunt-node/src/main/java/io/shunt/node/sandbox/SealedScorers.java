package io.shunt.node.sandbox;

import static java.util.Objects.requireNonNull;

import io.shunt.node.ScorerArchive;
import io.shunt.node.ScorerDigests;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An immutable copy of one version's class paths, which matches its digest. A process reads it through symbolic links, which
 * give the files their names. Thread-safe.
 */
final class SealedScorers implements AutoCloseable {
    /** Unlike /tmp, it is on no disk that can be full or damaged, and its old files are not cleaned up. */
    private static final Path LINK_ROOT_DIRECTORY = Path.of("/dev/shm");

    /** Their class paths are relative to a directory of links. */
    private final List<ScorerConfig> scorers = new ArrayList<>();

    private final Map<String, Map<Path, SealedFile>> filesByEntry = new HashMap<>();
    private boolean isClosed;

    SealedScorers(ScorerArchive.Version version) throws IOException {
        try {
            for (ScorerConfig scorer : version.scorers()) {
                List<String> classPath = new ArrayList<>();
                for (String entry : scorer.classPath()) {
                    classPath.add(
                            sealEntry(version.baseDirectory().resolve(entry), scorers.size() + "-" + classPath.size()));
                }
                scorers.add(scorer.withClassPath(classPath));
            }
            if (computeDigest() != version.digest()) {
                throw new IOException(version.baseDirectory()
                        + " does not match its digest; restart the worker to copy the scorers again");
            }
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns the class path entry of the copy of {@code source}. */
    private String sealEntry(Path source, String directoryName) throws IOException {
        String entry = Files.isDirectory(source) ? directoryName : directoryName + "/" + source.getFileName();
        Map<Path, SealedFile> fileByLink = new HashMap<>();
        filesByEntry.put(entry, fileByLink);
        for (Path file : ScorerDigests.listFiles(source)) {
            fileByLink.put(Path.of(entry).resolve(source.relativize(file)), new SealedFile(file));
        }
        return entry;
    }

    private long computeDigest() throws IOException {
        Path linkDirectory = createLinks(scorers);
        try {
            return ScorerDigests.computeDigest(scorers, linkDirectory);
        } finally {
            DirectoryTrees.delete(linkDirectory);
        }
    }

    ScorerConfig getScorer(int scorerIndex) {
        return scorers.get(scorerIndex);
    }

    /** Returns a new private directory with the class paths of {@code linkedScorers}. The caller deletes it. */
    synchronized Path createLinks(List<ScorerConfig> linkedScorers) throws IOException {
        if (isClosed) {
            throw new IOException("the scorers are closed");
        }
        Path linkDirectory = Files.createTempDirectory(LINK_ROOT_DIRECTORY, "shunt-scorer-");
        for (ScorerConfig scorer : linkedScorers) {
            for (String entry : scorer.classPath()) {
                Files.createDirectory(linkDirectory.resolve(Path.of(entry).getName(0)));
                for (Map.Entry<Path, SealedFile> file :
                        requireNonNull(filesByEntry.get(entry)).entrySet()) {
                    Path link = linkDirectory.resolve(file.getKey());
                    Files.createDirectories(requireNonNull(link.getParent()));
                    Files.createSymbolicLink(link, file.getValue().getPath());
                }
            }
        }
        return linkDirectory;
    }

    /** The links then lead to other files or to none, so their processes must have been killed. */
    @Override
    public synchronized void close() {
        isClosed = true;
        filesByEntry.values().forEach(files -> files.values().forEach(SealedFile::close));
        filesByEntry.clear();
    }
}
