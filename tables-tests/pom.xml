<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ruthven</groupId>
    <artifactId>ruthven</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>ruthven-tables-tests</artifactId>
  <description>Tests of publishing, backups and extracts against a real S3 server and PostgreSQL</description>

  <dependencies>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-cli</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
      <version>2.0.0.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- All test classes share the servers, and mostly wait. -->
          <forkCount>1</forkCount>
          <properties>
            <configurationParameters>
              junit.jupiter.execution.parallel.enabled = true
              junit.jupiter.execution.parallel.mode.classes.default = concurrent
              junit.jupiter.execution.parallel.config.strategy = fixed
              junit.jupiter.execution.parallel.config.fixed.parallelism = 2
            </configurationParameters>
          </properties>
          <!-- The SDK must never use the developer's account or an instance's metadata service. -->
          <environmentVariables>
            <AWS_ACCESS_KEY_ID>ruthven</AWS_ACCESS_KEY_ID>
            <AWS_SECRET_ACCESS_KEY>s3-test-secret</AWS_SECRET_ACCESS_KEY>
            <AWS_REGION>us-east-1</AWS_REGION>
            <AWS_EC2_METADATA_DISABLED>true</AWS_EC2_METADATA_DISABLED>
            <AWS_CONFIG_FILE>/dev/null</AWS_CONFIG_FILE>
            <AWS_SHARED_CREDENTIALS_FILE>/dev/null</AWS_SHARED_CREDENTIALS_FILE>
          </environmentVariables>
          <excludedEnvironmentVariables>AWS_SESSION_TOKEN,AWS_PROFILE,PGPASSWORD</excludedEnvironmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
