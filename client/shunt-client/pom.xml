<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.shunt</groupId>
    <artifactId>shunt</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>shunt-client</artifactId>
  <description>Java client</description>

  <dependencies>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <!-- `-Pjavadoc package` also builds the Javadoc jar. -->
    <profile>
      <id>javadoc</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.12.0</version>
            <configuration>
              <doclint>all,-missing</doclint>
              <sourcepath>src/main/java:../shunt-api/src/main/java</sourcepath>
            </configuration>
            <executions>
              <execution>
                <goals>
                  <goal>jar</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
