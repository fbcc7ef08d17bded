// Prints, as JSON, where Kotlin's compiler finds the declaration of each name in a folder.
//
//     java -cp KOTLIN/lib/kotlin-compiler.jar KotlinOracle.java FOLDER KOTLIN/lib/kotlin-stdlib.jar

import com.intellij.openapi.util.Disposer;
import com.intellij.psi.PsiElement;
import com.intellij.psi.util.PsiTreeUtil;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.*;
import org.jetbrains.kotlin.cli.common.config.ContentRootsKt;
import org.jetbrains.kotlin.cli.common.messages.MessageCollector;
import org.jetbrains.kotlin.cli.jvm.compiler.*;
import org.jetbrains.kotlin.cli.jvm.config.JvmContentRootsKt;
import org.jetbrains.kotlin.config.*;
import org.jetbrains.kotlin.descriptors.*;
import org.jetbrains.kotlin.psi.*;
import org.jetbrains.kotlin.resolve.*;
import org.jetbrains.kotlin.resolve.calls.model.VariableAsFunctionResolvedCall;
import org.jetbrains.kotlin.resolve.calls.util.CallUtilKt;
import org.jetbrains.kotlin.types.error.ErrorUtils;

public class KotlinOracle {
    static Path root;

    public static void main(String[] arguments) {
        root = Path.of(arguments[0]).toAbsolutePath();
        var settings = new CompilerConfiguration();
        settings.put(CommonConfigurationKeys.MODULE_NAME, "oracle");
        settings.put(CommonConfigurationKeys.MESSAGE_COLLECTOR_KEY, MessageCollector.Companion.getNONE());
        settings.put(JVMConfigurationKeys.JDK_HOME, new File(System.getProperty("java.home")));
        JvmContentRootsKt.addJvmClasspathRoot(settings, new File(arguments[1]));
        ContentRootsKt.addKotlinSourceRoot(settings, root.toString());
        var environment = KotlinCoreEnvironment.createForProduction(Disposer.newDisposable(), settings, EnvironmentConfigFiles.JVM_CONFIG_FILES);
        var files = environment.getSourceFiles().stream().filter(file -> !file.isScript()).toList();
        var trace = new NoScopeRecordCliBindingTrace(environment.getProject());
        TopDownAnalyzerFacadeForJVM.analyzeFilesWithJavaIntegration(environment.getProject(), files, trace, settings, environment::createPackagePartProvider);

        var clicks = new StringJoiner(",\n", "[", "]");
        for (var file : files) {
            String text = file.getText();
            for (var name : PsiTreeUtil.findChildrenOfType(file, KtNameReferenceExpression.class)) {
                var truth = truthOf(name, trace.getBindingContext());
                if (truth == null || Set.of("this", "super", "it", "field").contains(name.getText())) {
                    continue;
                }
                String before = text.substring(text.lastIndexOf('\n', name.getTextOffset()) + 1, name.getTextOffset());
                clicks.add("{\"Path\":\"%s\",\"Line\":%d,\"Offset\":%d,\"Kind\":\"%s\",\"Truth\":%s}".formatted(
                    pathOf(name), lineOf(name), before.getBytes(StandardCharsets.UTF_8).length, truth.isEmpty() ? "library" : "name", truth));
            }
        }
        System.out.println(clicks);
        System.exit(0);
    }

    // Returns null for a name that the compiler couldn't resolve. A constructor's class, and a companion's, are right too.
    static List<String> truthOf(KtNameReferenceExpression name, BindingContext bindings) {
        DeclarationDescriptor target = bindings.get(BindingContext.REFERENCE_TARGET, name);
        var call = CallUtilKt.getResolvedCall(name, bindings);
        if (call instanceof VariableAsFunctionResolvedCall invoked) {
            target = invoked.getVariableCall().getResultingDescriptor();
        }
        if (target == null || ErrorUtils.isError(target) || target instanceof PackageViewDescriptor || call != null && !call.getStatus().isSuccess()) {
            return null;
        }
        var targets = new ArrayList<>(DescriptorToSourceUtils.getEffectiveReferencedDescriptors(target));
        if (target instanceof ConstructorDescriptor || DescriptorUtils.isCompanionObject(target)) {
            targets.add(target.getContainingDeclaration());
        }
        var truth = new ArrayList<String>();
        for (var each : targets) {
            PsiElement declaration = DescriptorToSourceUtils.getSourceFromDescriptor(each.getOriginal());
            if (declaration != null) {
                truth.add("\"" + pathOf(declaration) + ":" + lineOf(declaration) + "\"");
            }
        }
        return truth;
    }

    static Path pathOf(PsiElement element) {
        return root.relativize(Path.of(element.getContainingFile().getVirtualFile().getPath()));
    }

    static long lineOf(PsiElement element) {
        return 1 + element.getContainingFile().getText().chars().limit(element.getTextOffset()).filter(c -> c == '\n').count();
    }
}
