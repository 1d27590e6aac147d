package io.shunt.node;

import static java.util.Objects.requireNonNull;

import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps each version in a directory that is named by its digest. Workers load classes only from these copies, so a jar
 * that is replaced under a running worker cannot change its scores.
 */
public final class FileScorerArchive implements ScorerArchive {
    private static final int FORMAT = 1;
    private static final String MANIFEST_NAME = "scorers.yaml";

    private record Manifest(int format, List<ScorerConfig> scorers) {}

    private final Path directory;

    public FileScorerArchive(Path directory) {
        this.directory = directory;
    }

    @Override
    public Version addVersion(List<ScorerConfig> scorers, Path baseDirectory) throws IOException {
        Path stagingDirectory = directory.resolve("staging");
        DirectoryTrees.delete(stagingDirectory);
        DurableFiles.createDirectories(stagingDirectory);
        List<ScorerConfig> copies = new ArrayList<>();
        for (ScorerConfig scorer : scorers) {
            List<String> classPath = new ArrayList<>();
            for (String entry : scorer.classPath()) {
                classPath.add(copies.size() + "-" + classPath.size());
                copyEntry(baseDirectory.resolve(entry), stagingDirectory.resolve(classPath.getLast()));
            }
            copies.add(scorer.withClassPath(classPath));
        }
        Files.writeString(
                stagingDirectory.resolve(MANIFEST_NAME), ClusterFile.formatYaml(new Manifest(FORMAT, copies)));
        for (Path path : DirectoryTrees.list(stagingDirectory)) {
            DurableFiles.sync(path);
        }
        long digest = ScorerDigests.computeDigest(copies, stagingDirectory);
        DirectoryTrees.delete(getDirectory(digest));
        Files.move(stagingDirectory, getDirectory(digest), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(directory);
        return new Version(digest, copies, getDirectory(digest));
    }

    private static void copyEntry(Path source, Path target) throws IOException {
        if (Files.isDirectory(source)) {
            Files.createDirectory(target);
        }
        for (Path file : ScorerDigests.listFiles(source)) {
            Path copy = target.resolve(source.relativize(file));
            Files.createDirectories(requireNonNull(copy.getParent()));
            Files.copy(file, copy);
        }
    }

    @Override
    public Optional<Version> findVersion(long digest) throws IOException {
        Path versionDirectory = getDirectory(digest);
        if (!Files.exists(versionDirectory)) {
            return Optional.empty();
        }
        Manifest manifest =
                ClusterFile.parseYaml(Files.readString(versionDirectory.resolve(MANIFEST_NAME)), Manifest.class);
        if (manifest.format() != FORMAT) {
            throw new IOException(
                    "%s has format=%d, expected %d".formatted(versionDirectory, manifest.format(), FORMAT));
        }
        if (ScorerDigests.computeDigest(manifest.scorers(), versionDirectory) != digest) {
            throw new IOException(versionDirectory + " does not match its digest");
        }
        return Optional.of(new Version(digest, manifest.scorers(), versionDirectory));
    }

    @Override
    public void retainVersions(Set<Long> digests) throws IOException {
        List<Path> retainedDirectories =
                digests.stream().map(this::getDirectory).toList();
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path :
                    paths.filter(Predicate.not(retainedDirectories::contains)).toList()) {
                DirectoryTrees.delete(path);
            }
        }
    }

    private Path getDirectory(long digest) {
        return directory.resolve(HexFormat.of().toHexDigits(digest));
    }
}
