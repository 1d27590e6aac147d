package io.shunt.cli.query;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.shunt.cli.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.Wait;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Headless Chromium, addressed by CSS selectors. */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    /** Skips the test unless {@code chromium} and {@code chromedriver} are on the PATH. */
    Browser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-sync",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-dev-shm-usage",
                        "--window-size=1440,1200");
        if (System.getProperty("user.name").equals("root")) {
            // Chromium refuses to run its sandbox as root.
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    void open(String url) {
        driver.get(url);
    }

    /** Replaces the content of an input, and submits its form. */
    void submit(String selector, String text) {
        WebElement input = createWait().until(_ -> findVisible(selector, ""));
        input.clear();
        input.sendKeys(text, Keys.ENTER);
    }

    /** Waits for a visible element that contains {@code text}, and clicks it. */
    void click(String selector, String text) {
        createWait().until(_ -> {
            WebElement element = findVisible(selector, text);
            if (element != null) {
                element.click();
            }
            return element;
        });
    }

    void doubleClick(String selector) {
        new Actions(driver)
                .doubleClick(createWait().until(_ -> findVisible(selector, "")))
                .perform();
    }

    void waitForText(String selector, String text) {
        createWait().until(_ -> findVisible(selector, text));
    }

    void waitForNone(String selector) {
        createWait().until(_ -> findVisible(selector, "") == null);
    }

    String getText(String selector) {
        return createWait()
                .until(_ -> driver.findElement(By.cssSelector(selector)).getText());
    }

    void reload() {
        driver.navigate().refresh();
    }

    void pressKey(Keys key) {
        driver.switchTo().activeElement().sendKeys(key);
    }

    /** A window cannot be as narrow as a phone, so this overrides the viewport. 0 ends the override. */
    void setViewportWidth(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 0, "deviceScaleFactor", 0, "mobile", false));
    }

    /** Fails the requests whose URL matches one of {@code patterns}, and no others. */
    void blockUrls(String... patterns) {
        driver.executeCdpCommand("Network.enable", Map.of());
        driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of(patterns)));
    }

    Object evaluateScript(String expression) {
        return driver.executeScript("return " + expression);
    }

    int countElements(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    /** Returns the script errors and policy violations since the previous call. */
    List<String> takeErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .filter(entry -> entry.getLevel().equals(Level.SEVERE))
                .map(LogEntry::getMessage)
                .toList();
    }

    void saveScreenshot(String name) throws IOException {
        Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    private WebElement findVisible(String selector, String text) {
        return driver.findElements(By.cssSelector(selector)).stream()
                .filter(element -> element.isDisplayed() && element.getText().contains(text))
                .findFirst()
                .orElse(null);
    }

    private Wait<?> createWait() {
        return new WebDriverWait(driver, TestCluster.TIMEOUT, Duration.ofMillis(100))
                .ignoring(StaleElementReferenceException.class)
                .withMessage(() -> "the page shows: "
                        + driver.findElement(By.tagName("body")).getText());
    }

    private static File findProgram(String name) {
        Optional<File> program = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(
                program.isPresent(), name + " is not on the PATH; install the packages chromium and chromium-driver");
        return program.orElseThrow();
    }
}
