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

  <artifactId>shunt-simulator</artifactId>
  <description>Runs a workload on a virtual clock</description>

  <dependencies>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-workload</artifactId>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>0.1C</forkCount>
          <properties>
            <configurationParameters>
              junit.jupiter.execution.parallel.enabled = true
              junit.jupiter.execution.parallel.config.dynamic.factor = 0.25
            </configurationParameters>
          </properties>
          <environmentVariables>
            <SHUNT_LOG_LEVEL>OFF</SHUNT_LOG_LEVEL>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
